# failover-undoes-rolled-back

**Found by** an independent tester (a model), on another's suspicion.

**How it showed.** With two servers, `sql vouch --rolled-back` succeeded while the standby lagged. After that was promoted, ads read a row with `religion` as public.

**Cause.** The statement commits without the standby, which may be down, and left no token. So the standby had the last one and counted as complete.

**Fix.** It commits a token too, and records it before it returns. A standby that lacks it counts as restored.

**Cost.** One write to the registry.

**Test.** `StandbyRecoveryTest.aStandbyThatMissedAnAdmittedLossDoesNotUndoIt`. Its first case failed without the fix.
