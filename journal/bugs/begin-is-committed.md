# `setAutoCommit(false)` committed a transaction that `BEGIN` had begun

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** `BEGIN`, an insert, `setAutoCommit(false)` and `rollback` left the row.

**Cause.** The guard committed at any change of mode. The driver does so only when it leaves manual mode.

**Fix.** The guard does as the driver does. For pools, see [pool-loses-writes](pool-loses-writes.md).

**Cost.** None.

**Test.** `PooledConnectionTest.leavingAutoCommitModeCommitsNothing`.
