# standby-waits-for-open-transaction

**Found by** an independent tester (a model).

**How it showed.** While a transaction was open on an otherwise quiet primary, reads on a standby waited 10 s and failed.

**Cause.** A read waits until the standby has replayed the primary's flush position. With no commit, the primary flushes only whole pages, so that position lay inside a record, which no standby can replay.

**Fix.** If the position is the end of a page, the guard commits an empty message on the primary, which flushes the rest. One position in a thousand is such by chance, and costs a needless commit.

**Not taken.** Asking whether the standby's replay is idle: only a privileged role can see that.

**Test.** `StandbyReadsTest.aReadDoesNotWaitForAnOpenTransactionOnAQuietPrimary`.
