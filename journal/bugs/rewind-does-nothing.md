# A rewind in a rebalance reported success and did nothing

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** The future completed, and no record came again.

**Cause.** The consumer counted as joined from its first assignment on, also while it held nothing.

**Fix.** Losing partitions clears that, until the next assignment.

**Cost.** None.

**Test.** `PositionTest.aRewindInARebalanceWaitsForThePartitions`.
