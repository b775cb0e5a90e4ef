# A copy on a volume that was over half full could never be copied anew

**Found by** an independent tester (a model): eight copies in 45 s each ended with no space left.

**Cause.** New data is built beside the old, so that an interruption loses nothing.

**Fix.** If the primary's data and log may not fit, the old data goes first. It does so only if it counts for nothing already, or if the third copy has all that the primary has. Otherwise the copy is tried beside it, as before.

**Cost.** Until such a copy ends, its commits are on the other two disks alone.

**Test.** `RebuildTest.oldDataMakesRoomForACopyOnlyIfTheThirdHasEveryCommit`. A sparse file stands in for a large log; the finder's script has a real small volume.
