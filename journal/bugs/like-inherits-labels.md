# A table made with `LIKE` got its model's label

Found by an independent tester (a model).

**How it showed.** Ads was blocked from a public row of a new table.

**Cause.** The fix of [table-restore-leaks](table-restore-leaks.md). `INCLUDING ALL` copies the comment by which a restored table is known.

**Fix.** Enrolment drops the comment of an empty table if it is that of a live one, and does not name the new table.

**Cost.** An empty table that is restored beside itself and renamed looks the same, and starts with no label.

**Test.** `RestoredTablesTest.aTableThatIsMadeLikeAnotherGetsItsLabelOnlyWithItsRows`. It was blocked without the fix. The finder's script now passes.
