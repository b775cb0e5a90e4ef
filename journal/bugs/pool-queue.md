# The agent changed what a `ThreadPoolExecutor`'s queue holds

Found by an independent tester (a model). `getQueue().contains(task)` was false, a cast failed, and `purge` kept Guava's cancelled futures.

**Cause.** Tasks were wrapped "where nothing can tell", and the queue could.

**Fix.** Futures and the application's tasks of a named class are queued as they are, with their ticket beside them.

That alone would have made two new bugs. One object that waits for two requests would have had one ticket, and both runs no zone, so its second
run is still wrapped. And a monitor could have read a waiting job's fields with no label, so application code that takes or walks over
a waiting task now gains that task's label.

**Left.** That second run shows as a wrapper in the queue. `oneTaskThatWaitsTwiceIsInTheQueueTwice` is expected to fail.

**Cost.** A weak entry for each such task, and a look at the stack when a labelled one is taken.

**Tests.** In `StockThreadsTest`: `aPoolsQueueHoldsTheTasksThemselves`, `whoeverLooksAtAWaitingTaskGainsItsLabel` and `oneTaskThatWaitsForTwoRequestsRunsInTheZoneOfEach`.
