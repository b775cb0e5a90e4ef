# One bad changelog partition stopped all of a consumer's partitions

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** With a bare record in partition 1 of the changelog, no record of input partition 0 came in 30 s.

**Cause.** `assigned` had all new partitions at once, and its throw ended each round before the hand-over.

**Fix.** After a throw it is called for one partition at a time, each second, and only those stay paused for which it throws. The
first call still has them all, as listeners may rely on that.

**Cost.** A changelog with no leader still holds the thread for the length of each try.

**Test.** `StateOwnerTest.aChangelogThatDoesNotOpenHoldsUpItsPartitionAlone`.
