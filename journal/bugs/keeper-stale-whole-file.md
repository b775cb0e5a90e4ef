# An old file `whole` vouched for a disk that had gone back

Found by an independent tester (a model).

**How it showed.** The file stayed in a primary's folder, came back with a snapshot, and 13 acknowledged rows were lost.

**Cause.** Only a standby's keeper read it, and took one of any age.

**Fix.** Every keeper removes it at every step, and ignores one that is older than itself.

**Cost.** The operator must touch it while the keeper runs.

**Test.** `LostDisksTest.oldDiskDoesNotOutvoteTheOnlyOtherCopyOfACommit`, which now starts both disks with such a file. It failed when a file of any age counted.
