# A broker that was stopped while its controller started lost its farewell

**Found by** an independent tester (a model), as a way round [second-stop-loses-farewell](second-stop-loses-farewell.md).

**Cause.** The stop ran beside the controller's start, which then failed. Kafka took that for a fatal fault, and halted the process before the farewell was written.

**Fix.** A stop waits until the controller has started.

**Cost.** A stop in that second takes up to a second longer.

**Test.** The brokers' `RejoiningTest` stops a node in that step, but meets the race only by chance. The finder's script tries forty delays.
