# kafka-shared-pool-loses-tasks

**Found by** an independent tester (a model). It is the twin of [kafka-batch-outlasts-queue-clock](kafka-batch-outlasts-queue-clock.md), for tasks.

**How it showed.** Two consumers gave tasks of 200 ms to one pool. The second's inputs were committed after 30 s in the queue, and a kill lost all 100. So it went for a batch whose own tasks took over 30 s in all.

**Cause.** The clock started again only when all tasks of an earlier call of the same consumer had ended.

**Fix.** It starts again at the end of any task that any call of the process had handed on before the wait began. Later tasks do not count, or steady traffic would keep an endless task's input uncommitted for ever.

**Left as it was.** A call that holds up the next, as with transactions or keyed state, still gives up after 30 s, which is part of K3. To wait for longer would overrun its transaction at each try.

**Cost.** One lock for each task that outlives its handler. An endless task holds its input until 30 s after the last earlier task.

**Test.** `SharedPoolTest`. Its first two cases failed without the fix.
