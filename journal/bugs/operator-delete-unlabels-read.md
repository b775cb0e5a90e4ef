# operator-delete-unlabels-read

**Found by** an independent tester (a model).

**How it showed.** A range query that overlapped an erasure or an operator's delete gave ads the deleted row as public.

**Cause.** Labels are read after the rows, on a newer snapshot. That needs every delete to leave a tombstone, and these left none.

**Fix.** Deletes and changes of key past the guard leave them. An erasure removes its own once the table's readers have ended. See [departing rows](../departing-rows.md).

**Cost.** See there.

**Test.** `DepartingRowsTest.aQueryThatOverlapsAnOperatorsWriteHasTheLabelsOfItsRows` and `anOperatorsTombstonesAreFiledAsAGuardsAre`.
