# An earlier release's dump stops half-way over an upgraded database (open)

Found by an independent tester (a model).

**How it showed.** `pg_restore --clean -e` dropped the tables, and stopped at the schema `pmesh`. The dump itself is whole.

**Cause.** It does not drop the functions that the upgrade added, and PostgreSQL has no supported way to tie them to the schema's end.

**Done.** The manual, and the message of `sql enrol`, say to drop that schema first.

**Test.** `RestoredTablesTest.aDumpOfAnEarlierReleaseRestoresOverTheDatabase` shows the bug and the way round it.
