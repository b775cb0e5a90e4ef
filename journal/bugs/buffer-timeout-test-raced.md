# buffer-timeout-test-raced

**Found by** a full run of the tests.

**How it showed.** `SharedStreamsTest.aSinkOrSubjectTakesLabelledDataOnlyIfItIsSealed` once waited a minute for an item that never came.

**Cause,** by reading; it was not forced. Its only asynchronous step was Reactor's `bufferTimeout` with 1 ms. That operator starts its timer before it stores the first item.
If the thread loses its core between the two, the timer flushes an empty buffer, and the item waits for the next one.

**Fix.** The item goes through `buffer` and `delayElements`, so it still passes a buffer and a timer's thread. The assertions are unchanged.
