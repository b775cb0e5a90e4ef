# kafka-batch-outlasts-queue-clock

**Found by** an independent tester (a model), in the fix of K3 for `Sealed` queue items.

**How it showed.** A batch handler queued 300 items of one partition and then 100 of another, and a worker sent five a second. After 30 s the second partition was committed, and a kill lost all 100.
Items that a rebalance had let go of did the same to those behind them.

**Cause.** An item's clock started again only when all of an earlier call's items were sent, and only if that call's input was still held.

**Fix.** Each opening is noted for the whole process, by the second, with the age of the oldest item opened. Noting only the last opening would have let a quick queue hide a slow one.

**Cost.** One lock for each opened item. An item that nobody opens holds its commit for up to a second more.

**Test.** `QueuedItemsTest.soDoesTheTurnOfOneItemOfABatch`. Both cases failed without the fix.
