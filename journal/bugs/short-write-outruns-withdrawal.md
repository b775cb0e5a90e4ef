# A one-statement write outran a withdrawal

**Found by** an independent tester (a model). A write waited at its first raise of the table's label. The member withdrew meanwhile, and the write then stored her data for ads.

**Cause.** Consent was checked before that wait, when nothing was in flight. A withdrawal changes the edition, and the later check compared versions.

**Fix.** The same as for [pipelined-write-skips-consent](pipelined-write-skips-consent.md).

**Cost.** None beyond that.

**Test.** `ConsentOfWritesTest.soIsOneThatWasRaisingItsTablesLabelWhenSheWithdrew`, which fails without the fix.
