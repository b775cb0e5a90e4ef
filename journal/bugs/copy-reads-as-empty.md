# copy-reads-as-empty

**Found by** an independent tester (a model), who used the mesh as a data engineer would.

**How it showed.** A copy made with `ntile`, `rank` or `x - (SELECT avg(x) ...)` gave a purpose under `consent` 0 of 100 rows, with no warning or record. Nobody had withdrawn.

**Cause.** Each row of such a copy has others' data, and so is marked. Scans left marked rows out as they do the rows of one who has withdrawn. So they did rows with no member.

**Fix.** Such rows could be anybody's, so they pass while every member consents, as a batch that the next choice ends. Otherwise they are left out with a warning and a record. A copy that would lose all its rows is blocked.

**Not chosen.** To leave ranks unmarked would give 99 rows after a withdrawal. But her score would then have decided the others' deciles, and with two rows a rank tells how she compares.
To block every scan that meets a marked row would close a whole table for one swipe. To count the rows that are left out would turn a query by an index into a scan.

**Cost.** The labels that a query fetches anyway tell of marks, so a table with none pays nothing. If the member's column may be null, a query that does not list its members asks once more whether it is. A copy for such a purpose takes one more probe.
While nobody refuses, a query that meets such rows runs twice.

**Left.** A row whose text can be no member's id is still left out in silence.

**Test.** `UnattributedRowsTest`. The tests that tell a mark by the absence of its row now begin with the withdrawal of somebody else.
