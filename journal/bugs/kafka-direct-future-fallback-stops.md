# A handler's replacement for a direct future's record stopped the partition

**Found by** an independent tester (a model), in the first fix for [kafka-direct-task-loses-output](kafka-direct-task-loses-output.md).

**How it showed.** A handler ran a send on a direct executor, caught its failure for size, and sent a smaller record. That was stored twice, and the partition stopped.

**Cause.** Such a future counted as a task, and only the same task's next record counted as the replacement.

**Fix.** The agent tells the call when the application's own code takes a failure from a future. If that holds the send's failure, and the future ran within the same task, it is as if the code had sent the record itself.
A library's `get` does not count: `Futures.allAsList` only moves the failure to another future, and `toString` only prints it.

**Not taken.** Letting any send of the handler count. That loses a record in silence whenever nobody reads the future.

**Cost.** A stack walk for each failed `get` in a handler's call.

**Test.** The last case of `HandlerTasksTest.aTooLargeRecordOfAFutureThatTheHandlerRunsStopsItsPartition`, and `onlyCodeThatTookADirectFuturesFailureReplacesItsRecord`. Both failed without the fix.
