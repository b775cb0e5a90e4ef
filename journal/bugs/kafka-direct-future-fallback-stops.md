# kafka-direct-future-fallback-stops

**Found by** an independent tester (a model), in the fix for [kafka-direct-task-loses-output](kafka-direct-task-loses-output.md). Open.

**How it shows.** A handler runs a send on a direct executor, catches its failure for size, and sends a smaller record. That is stored twice, and the partition stops. It worked before that fix.

**Cause.** Such a future now counts as a task, and only the same task's next record counts as the replacement.

**Not taken.** Letting the handler's own send count, or undoing the fix. Either loses a record in silence whenever nobody reads the future, which is worse than a stop that is reported.
A real fix must see that the handler took the failure.

**Test.** The last case of `HandlerTasksTest.aTooLargeRecordOfAFutureThatTheHandlerRunsStopsItsPartition` is expected to fail.
