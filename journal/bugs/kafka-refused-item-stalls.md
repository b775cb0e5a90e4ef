# An item that a full queue turned down held its input for ever

**Found by** an independent tester (a model).

**How it showed.** A handler sent a record itself when `offer` gave false. Its input was never committed, and the log named an item that nobody had opened.

**Cause.** An item counted as the put began, and nothing undid that.

**Fix.** A put of one item that gives false or throws takes back what it has counted.

**Test.** `QueuedItemsTest.anItemThatAFullQueueTurnsDownHoldsUpNothing`.
