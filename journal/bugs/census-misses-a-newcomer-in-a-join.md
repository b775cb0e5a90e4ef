# census-misses-a-newcomer-in-a-join

**Found by** an independent tester (a model), before any release had it.

**How it showed.** One update moved a value from one member's row to another's, between a census and its query. A join of that table with a second one gave neither member, which was true at no time. Four of four shapes did so.

**Cause.** Only the counted table raises the error for a newcomer, and tables that are tied to it left her rows out. If the server reads one of those first, it never looks at her row in the counted one.

**Fix.** A tied table keeps the rows of those who were not counted. They matter only beside her row in the counted table, which is left out or raises the error.

**Not chosen.** A second census inside the query would read the counted rows a third time.

**Test.** `ManyWithdrawalsTest.soAreThoseWhoseRowsInAJoinedTableComeFirst`.
