# kafka-shared-queue-loses-items

**Found by** an independent tester (a model), in the fix for [K3](K3.md).

**How it showed.** Two consumers put 12 sealed items each into one queue, whose worker took 4 s for an item. A kill after 35 s lost all of the second consumer's.

**Cause.** An item holds its commit until 30 s after the last earlier one was opened. Each consumer knew only of its own.

**Fix.** Before an item is given up, every consumer of the process is asked for its last.

**Cost.** An item that nobody opens can hold its commit while another consumer's older items are worked off.

**Test.** `QueuedItemsTest.soDoesTheTurnOfAnotherConsumersItem` failed without the fix.
