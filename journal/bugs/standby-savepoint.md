# A standby's transaction that began with a savepoint failed after any migration

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** `setSavepoint` threw the internal PM001, on every try, until another statement reloaded the schema.

**Cause.** It waited for the standby outside the loop that recovers from a stale stamp.

**Fix.** A savepoint no longer waits, as the first query does (see [standby-snapshot](standby-snapshot.md)). That alone
turned the error into one 40001, so the guard also repeats the first query of a transaction that has only been opened.

**Cost.** None.

**Test.** `StandbyReadsTest.savepointMayComeFirstAfterAChangeOfTheSchema`.
