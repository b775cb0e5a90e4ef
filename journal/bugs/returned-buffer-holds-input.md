# A buffer that a worker gave back to its pool held a Kafka input

**Found by** an independent tester (a model).

**How it showed.** A handler took a buffer from a pool and queued it. The worker sent its record and put the buffer back. The input was not confirmed, though its output was stored.

**Cause.** A queue counted as a pool only for a sender that had taken from it, so the worker's put passed for more work.

**Fix.** A queue remembers what awaited work has borrowed from it. When a worker puts that same object back, it is no work.

**Left.** An object that was never in the pool cannot be told from an item for the next worker. Its input waits, with an error in the log, until the put is in `Zones.detach`.

**Test.** `BareItemsTest.norDoesABufferThatTheWorkerGivesBackForTheCall`.
