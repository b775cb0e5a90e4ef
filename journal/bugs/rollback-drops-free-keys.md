# rollback-drops-free-keys

**Found by** an independent tester (a model).

**How it shows.** A transaction runs `INSERT ... SELECT` by a faith, reads another category and rolls back. The chosen keys have a label, and the Quaker's key is public. A `DELETE` does the same.

**Cause.** The labels of what a write leaves alone are undone with the transaction, and the rollback pays only for the written keys.

**Still open.** Nothing was tried. The debt would have to keep the range or the candidates, with their grounds.

**Test.** The expected failure `FreeKeysTest.rollbackLabelsTheFreeKeysToo`.
