# moved-row-loses-label

**Found by** an independent tester (a model).

**How it showed.** `ON DELETE SET NULL` moved a post under `religion` to another partition, where ads read it as public.

**Cause.** A move fires the insert trigger, which gave every row that the statement did not itself label the empty label.

**Fix.** A trigger before deletes hands the label to the insert that follows. See [departing rows](../departing-rows.md).

**Cost.** Deletes from partitioned tables lock each row twice.

**Test.** `DepartingRowsTest.aForeignKeyMovesARowToAnotherPartitionWithItsLabel`.
