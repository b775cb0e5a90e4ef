# pooler-commit-hangs

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** Behind PgBouncer, a commit with no timeout waited for a dead standby without end.

**Cause.** The guard cuts off the commits whose processes wait, and a pooler hides their ids.

**Fix.** Such a commit looks every 5 s whether its guard has found the standby gone, and then ends with 40003.

**Cost.** A timer's entry for each commit behind a pooler.

**Test.** `PoolerTest.aCommitWithNoTimeoutEndsIfNoStandbyConfirmsIt`.
