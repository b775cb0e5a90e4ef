# grant-lifts-earlier-erasure

**Found by** an independent tester (a model).

**How it showed.** `007` was erased under the last release. After the upgrade `07` granted, and a restore then brought the rows of `007` back for good.

**Cause.** A grant cleared its number from the erasures of every padding.

**Fix.** It clears only that of its own padding.

**Cost.** None.

**Test.** `ConsentTest.aGrantUndoesNothingThatWasChosenUnderAnotherPadding`.
