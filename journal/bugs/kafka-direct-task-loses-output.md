# A future that the handler ran itself lost its output

**Found by** an independent tester (a model), in the fix for [kafka-finished-stage-loses-output](kafka-finished-stage-loses-output.md).

**How it showed.** A task on Guava's direct executor, or a `FutureTask` that the handler ran, sent a record that was too large. Its input was committed with no output.

**Cause.** Such a task is no errand, so the failure that it took counted as the handler's to deal with. It ended in a future that nobody read.

**Fix.** The agent notes each run of a future's task (`FutureRun`). A failure that is taken within one is made good only by a record that is sent before that run ends.
That holds within a pool's task too, where the same loss was possible.

**Wrong guess.** The first fix looked for such a future on the stack. That did not tell two apart, so a later one's record counted as the replacement.
An errand for each run was not taken either: the call would then wait again for an endless task that it had given up.

**Cost.** A small object and a thread local's update for each future that runs, in any service. Not measured.
A pool's task whose direct future swallows the failure can no longer replace the record from outside that future: its input is parked or its partition stops.

**Test.** `HandlerTasksTest.aTooLargeRecordOfAFutureThatTheHandlerRunsStopsItsPartition`, of which three cases failed with neither fix, and
`onlyCodeThatTookADirectFuturesFailureReplacesItsRecord`, which failed with only the first. The finder's script was not run again.
