# one-table-stops-erasure

**Found by** an independent tester (a model).

**How it showed.** One table of totals under a prefix in `subjects` stopped every erasure and enrolment in its database.

**Cause.** `Erasure` threw at the first table that lacked the column.

**Fix.** It erases in the others, commits, and then fails with that table's name. Enrolment and vouching warn. The first fix still skipped the catching up that follows an erasure, so guards refused the sound tables. The tester's script for another bug showed that.

**Cost.** None.

**Test.** `ErasureTest.aTableThatKeepsHerRowsIsNamedAndStopsNoOther`.
