# A backup that had been tried out beat two intact copies

Found by an independent tester (a model).

**How it showed.** The backup had run as a plain server and grown a longer log. Put in one folder, it won, and five acknowledged rows were lost.

**Cause.** The fix of [stale-copy-wins](stale-copy-wins.md) believed any folder whose term was known.

**Fix.** If two copies have their data in place, one of them has every commit, and only they can win.

**Left.** If a second copy is empty as well, such a backup still passes for a folder that was moved. That is two disks gone at once.

**Test.** `RulesTest.folderThatWasMovedCountsWithItsCommitsAndProvesNoLineage`. It was not run without the fix. The finder's script now passes.
