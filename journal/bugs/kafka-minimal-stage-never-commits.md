# A handler that used a minimal stage never had its input committed

**Found by** an independent tester (a model).

**How it showed.** A handler chained a stage on `CompletableFuture.completedStage`. It was called again and again, and the log blamed it for an `UnsupportedOperationException`.

**Cause.** The wait for a stage asks `isDone`, and a minimal stage throws from that.

**Fix.** It asks the stage's `toCompletableFuture()`.

**Cost.** One more future for each such stage in a handler.

**Test.** `HandlerTasksTest.aMinimalStageIsWaitedForUntilItIsDone`, which failed without the fix. The finder's script passes.
