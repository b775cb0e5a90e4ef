# trigger-closes-purpose-table

**Found by** an independent tester (a model).

**How it showed.** A trigger inserted a row under `age` into a table for ads. Its earlier rows under `city` then reached nobody, as ads may not have both.

**Cause.** The write's label goes to the whole table, and was checked without those of its rows.

**Fix.** `Input.closedBy` finds the rows that the table may hold now and could not then. Every rise of a floor by a guard asks it, also at a commit, and the write is blocked.

**Cost.** One more query for a table with purposes, and a scan of its labels if its high-water label would be forbidden.

**Test.** `UntouchedRowsTest.labelOfAWholeTableLeavesItsEarlierRowsReadable`.
