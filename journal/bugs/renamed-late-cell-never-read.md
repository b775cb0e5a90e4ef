# renamed-late-cell-never-read

**Found by** an independent tester (a model).

**How it showed.** A cell that a resume had excused returned with two new wardens, and its withdrawals were never read.

**Cause.** New names took the place of awaited wardens, but not of excused ones.

**Fix.** One rule now serves both.

**Test.** `AwaitedWardensTest.anExcusedCellIsReadThoughItReturnsUnderOtherNames`.
