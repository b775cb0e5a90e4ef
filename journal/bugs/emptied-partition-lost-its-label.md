# An emptied partition lost its label when it was detached

**Found by** an independent tester (a model).

**How it showed.** A zone with religion moved the last row out of a partition. Once that was detached and enrolled, ads could see that the row was gone.

**Cause.** An empty table with another's passport was taken for one that `LIKE` had made.

**Fix.** A partition's trigger, which `LIKE` does not copy, tells them apart.

**Test.** `OrdinarySqlTest.alsoOneThatWasEmptied`.
