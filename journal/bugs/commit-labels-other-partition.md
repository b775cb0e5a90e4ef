# commit-labels-other-partition

**Found by** an independent tester (a model).

**How it showed.** A commit's late label also landed on a row in another partition.

**Cause.** Rows with no key were named by `ctid`, which each partition numbers anew.

**Fix.** They are named by `tableoid` too.

**Cost.** None.

**Test.** `UntouchedRowsTest.commitLabelsOnlyThePartitionThatWasWritten`.
