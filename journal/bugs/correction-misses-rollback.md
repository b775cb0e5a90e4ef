# A rollback during a correction left a row above its high-water label

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** `sql correct --all` waited for a transaction, which rolled back because of a faith. The row took
`religion`, but a scan read it as public.

**Cause.** The rows are raised in a second transaction, after the correction has run. The guard's copy of the high-water
label was from before it, and seemed to cover the label.

**Fix.** That transaction first locks the table against corrections, and then raises the stored high-water label if it falls
short, whatever the copy says. The control plane's label needs no second raise, as no correction lowers it. Checking the
stamp instead would have needed a loop that reloads the table. A rollback to a savepoint frees the table too, so a commit
with such rows does the same.

**Cost.** Two more round trips for each table, in a rollback that raises rows.

**Test.** `LateLabelsTest.rollbackThatACorrectionWaitedForRaisesTheHighWaterLabelAgain`.
