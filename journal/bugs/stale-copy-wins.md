# A stale copy overwrote the only one with the last commits

Found by an independent tester (a model).

**How it showed.** The primary's folder had been moved, or only had `chmod` run over it. With one standby behind and the other's disk lost, five acknowledged rows were lost.

**Cause.** The fix of [keeper-backup-outranks-newer-data](keeper-backup-outranks-newer-data.md) had a lone folder that was put in place lose to any other data. It assumed that another copy has each commit.

**Fix.** That rule now holds only [beside two copies in place](tried-backup-wins.md). The data folder notes its newest term in a file of its own. If the ledger beside it knows that term, the folder counts with its log. If not, it counts as the oldest.

**What was wrong on the way.** PostgreSQL's history files cannot tell, since two databases that were made alike have the same ones.

**Cost.** One synced file in each term. If such a folder wins and another copy is empty, rows are read under high-water labels.

**Test.** `StrangeCopiesTest.folderThatWasMovedKeepsItsCommitsAndAStrangeOneDisplacesNone`. `RulesTest` had pinned the wrong outcome. The new test lost a row when a moved folder counted as the oldest. The finder's script now passes.
