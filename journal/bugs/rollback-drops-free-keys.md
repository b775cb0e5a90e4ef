# rollback-drops-free-keys

**Found by** an independent tester (a model).

**How it shows.** A transaction runs `INSERT ... SELECT` by a faith, reads another category and rolls back. The chosen keys have a label, and the Quaker's key is public. A `DELETE` does the same.

**Cause.** The labels of what a write leaves alone are undone with the transaction, and the rollback pays only for the written keys.

**Fix.** The transaction keeps the keys that each write left alone, with the label of its choice, and a rollback pledges and pays for them as for written ones, also
if no row was written. If the write had no range, the table takes the label. Tombstones for many keys are [committed ahead](free-key-taken-meanwhile.md), so no rollback undoes them.

**Cost.** Those keys stay in memory until the transaction ends. Such a rollback can label a whole table, as the commit would have. It does so too if the keys exceed the query engine's limit.

**Test.** `FreeKeysTest.rollbackLabelsTheFreeKeysToo`, the former expected failure, and `rollbackLabelsAllThatAWriteCouldHaveChosen`.
