# A role's setting put values in the server's log

**Found by** an independent tester (a model).

**How it showed.** With `log_statement = 'all'` on a service's role, a faith was in the log, and `doctor` passed.

**Cause.** The doctor read `pg_settings`, which has only its own session's values.

**Fix.** `settings.sql` applies one list to the server's settings and to those stored for roles and the database. The list gained `auto_explain`, `pgaudit` and `debug_print_*`. It replaces a query for `event_triggers` alone.
A guard cannot switch these off, since that takes a superuser.

**Test.** `OperationsTest.checkFindsSettingsOfRolesAndDatabasesThatLogValues` fails at 87e1fe6a.
