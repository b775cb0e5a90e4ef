# writer-reuses-values

**Found by** an independent tester (a model), by reading.

**How it showed.** A row that was added to a `BatchWriter` with too few values was stored with those of the row before it, also from another sender's batch. So her text stood under his key, with no trace of her in its label.

**Cause.** A prepared statement keeps its parameters after `addBatch`.

**Fix.** They are cleared for each row. The short row then fails its own batch.

**Cost.** None.

**Test.** `BatchWriterTest.aRowThatLacksAValueDoesNotGetTheOneBeforeIts`.
