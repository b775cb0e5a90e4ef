# doctor-passes-powerful-service

**Found by** an independent tester (a model).

**How it showed.** The schema had a `SECURITY DEFINER` function that read a faith. PostgreSQL lets everybody call a new function, so ads read `quaker`
with its own certificate and no guard. `doctor` said that only enforcers and operators could read labelled data.

**Cause.** `readers.sql` found the function. But for a service of the policy `DatabaseCheck` dropped what it had found, since every service can read
tables by way of the guard's role, and then tried only tables.

**Fix.** The query tells rights to tables from all other ways, and those are reported for services too, one line for each way. It also finds
grants of the functions that read the server's files, and of the statistics that hold samples of columns; the tester had seen those once.

**Cost.** `doctor` now fails for any such function that is left open to `PUBLIC`, harmless or not. It is still a list of known ways, and no proof that there is no other.

**Test.** `OperationsTest.checkFindsAServiceWithAnotherWayToTheData` failed without the fix. `checkFindsEachReaderWithoutAnEnforcer` had pinned the bug: it made
such a function and expected one problem, the stranger's. It now grants the function to the stranger alone.
