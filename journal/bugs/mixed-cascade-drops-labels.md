# mixed-cascade-drops-labels

**Found by** an independent tester (a model).

**How it showed.** In a table with a `CASCADE` and a `SET NULL` key, a cascade left no label, and an overlapping query gave ads the row.

**Cause.** One step counted on tombstones for the cascade, and another left none unless cascades of deletes were all that wrote the table.

**Fix.** The rows that the server lists always get tombstones.

**Cost.** A tombstone for each such row.

**Test.** `DepartingRowsTest.aCascadeLeavesTombstonesBesideAnotherKindOfForeignKey`.
