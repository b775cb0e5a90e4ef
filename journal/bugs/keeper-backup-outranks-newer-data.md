# A backup in one folder overwrote two newer copies

Found by an independent tester (a model).

**How it showed.** A backup from before an earlier restore had the longer log, won, and the others were rebuilt from it.

**Cause.** It borrowed the terms of the `keeper.json` beside it.

**Fix.** If only one folder was put in place, any copy with data of its own outranks it.

**What was wrong.** That rule lost commits, and was replaced: see [stale-copy-wins](stale-copy-wins.md).

**Test.** `RulesTest.backupWithALongerLogLosesToACopyWithDataOfItsOwn`, and `StrangeCopiesTest.folderThatWasMovedKeepsItsCommitsAndAStrangeOneDisplacesNone`. The second failed when every folder got the terms beside it.
