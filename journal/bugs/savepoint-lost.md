# An 0A000 in the engine destroyed the transaction

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** After `SELECT count(*) ... FOR UPDATE` failed, `ROLLBACK TO` gave "Connection is closed".

**Cause.** HikariCP discards a connection on that code.

**Fix.** The pools of the engine and of its client keep it. A service's own pool does as it would without the guard.

**Cost.** None.

**Test.** `AsPostgresTest.unsupportedFeatureLeavesTheTransactionItsSavepoint`.
