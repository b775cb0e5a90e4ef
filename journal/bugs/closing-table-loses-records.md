# closing-table-loses-records

**Found by** `AdoptionTest`, once, on a busy machine.

**How it showed.** Some events were committed and never stored. The audit had blocks at `unguarded:profiles.viewed_value`, from between `policy apply` and the enrolment that closed the table.

**Cause.** An open table that has lost its sink takes no new label. The guard judged that by its own copy of the high-water label, which is empty for a table whose label rose past the guard, and by an `open` that could be out of date.
It then blocked the write, and a consumer is done with a blocked record. [Labelling old clients' writes](open-table-copy-drops-label.md) had made such tables common.

**Fix.** The guard first checks that the table is still open, and reads its stored label. A write that does bring a new one fails with 55000, so its record comes again.

**Cost.** Two more queries for such a write, until the table is closed.

**Test.** `OldClientsTest.aTableThatWaitsToBeClosedTakesWhatItHasAndBlocksNothing`.
