# Readiness followed the last write, and not the disk

**Found by** an independent tester (a model). An idle warden with a full disk was ready. One whose disk had room again stayed unready until something wrote.

**Cause.** `GroupCommit.failing` changed only at a commit.

**Fix.** Upkeep looks at the free space twice a second, and tries a small write once commits have stopped failing for 2 s. A commit that has
waited for 10 s counts as a failing disk too.

**Cost.** None. **Test.** `BatchStoreTest.theDiskIsJudgedAlsoWhileNothingIsWritten`.
