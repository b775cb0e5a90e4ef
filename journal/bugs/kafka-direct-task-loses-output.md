# A future that the handler ran itself lost its output (partly open)

**Found by** an independent tester (a model), in the fix for [kafka-finished-stage-loses-output](kafka-finished-stage-loses-output.md).

**How it showed.** A task on Guava's direct executor, or a `FutureTask` that the handler ran, sent a record that was too large. Its input was committed with no output.

**Cause.** Such a task is no errand, so the failure that it took counted as the handler's to deal with. It ended in a future that nobody read.

**Fix.** When a send fails on the handler's thread, the call looks for such a future on the stack.

Still open: the stack does not tell two of them apart, so a later one's record counts as the replacement. That needs an errand for each, which was not tried.

**Cost.** A stack walk for each failed or denied send on the handler's thread.

**Test.** `HandlerTasksTest.aTooLargeRecordOfAFutureThatTheHandlerRunsStopsItsPartition`. Its last case is expected to fail.
It was not run without the fix, and the finder's script was not run again.
