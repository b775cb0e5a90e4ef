# old-clients-write-counts-as-restore

**Found by** an independent tester (a model).

**How it showed.** An unguarded update that moved a row to another partition, or whose trigger copied `OLD.*`, closed tables to guards and made other clients wait.

**Cause.** Every inserted row with a label was taken for a restored one.

**Fix.** Moved rows and triggers' copies are not. And no such insert owes a sweep, as each row is looked up among the erased anyway.

**Cost.** None.

**Test.** `ErasureTest.anOldClientsUpdateIsNoRestore` and `DepartingRowsTest.anOldClientMovesARowToAnotherPartitionWithItsLabel`.
