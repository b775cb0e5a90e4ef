# semaphore-raises-all-requests

**Found by** an independent tester (a model). A bulkhead that called `tryAcquire(1)` gave every later request the label of any earlier one. So did a write of no bytes to Netty's shared empty buffer.

**Cause.** The fix of [plumbing-holds-data](plumbing-holds-data.md) stamped at any number of permits, and read at each call whose result was used.

**Fix.** A constant stamps nothing, and only the calls that tell the count read. The empty buffer is never stamped.

**Cost.** Whether an acquire succeeds has no label. **Test.** `PlumbingTest.aBulkheadAndAnEmptyBufferKeepNothing`.
