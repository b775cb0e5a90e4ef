# autosave-drops-label

**Found by** following a lead of an independent tester (a model).

**How it showed.** With the driver's `autosave=always`, a duplicate key closed the connection. The transaction's earlier writes were rolled back, and their rows lacked
the label of a faith that it had read since.

**Cause.** A write is several statements and checks, and the driver undoes only the last statement. So the guard closed the connection to undo the rest. It then took that for
a connection which broke by itself, and so decides nothing.

**Fix.** The guard turns the driver's savepoints off for the length of a write, and sets one of its own around it. A write that fails or is blocked is undone alone, as that setting
promises. Where the guard must still end the transaction, it rolls back as a caller would.

**What failed.** Leaving the driver's savepoints on beside the guard's. With `cleanupSavepoints=true` the transaction was aborted after the guard's rollback.

**Second fix.** The guard's own 40001 in the middle of a transaction still closed such a connection. It now rolls back and puts a failed transaction in its place, which has no savepoint for the driver to go back to.
The first try left the connection stuck, since the driver sent a savepoint before the guard's `ROLLBACK`, and a failed transaction turns that down. `IndirectLabelsTest.andKeepsItsConnection` failed without the fix.

**Cost.** Two more round trips for each write in a transaction, with that setting only.

**Test.** `IndirectLabelsTest.failedWriteUnderTheDriversSavepointsIsUndoneAlone` and `transactionThatTheGuardEndsUnderTheDriversSavepointsLabelsItsRows`.
An earlier form of the second, with a duplicate key, failed without the fix. These two were not run without it.
