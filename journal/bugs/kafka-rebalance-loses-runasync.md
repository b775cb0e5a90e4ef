# kafka-rebalance-loses-runasync

**Found by** an independent tester (a model), in the fix for [kafka-rebalance-loses-queued-tasks](kafka-rebalance-loses-queued-tasks.md).

**How it showed.** After a rebalance, inputs came again and their `runAsync` tasks queued behind the old ones. They were committed after 30 s, and a kill lost 65 to 133 of 400 outputs.

**Cause.** A stage's run does note its own end, but it counted as handed on when it began to run. So the old tasks looked younger than those that waited behind them.

**Fix.** A run has the age of its callback. It notes its end also if its call no longer waits. Threads had [the same fault](kafka-rebalance-loses-thread-per-task.md).

**Cost.** One reading of the clock for each callback.

**Test.** `SharedPoolTest.soDoesAStageOfACallThatNobodyLooksAt` failed without the fix. The tester's script then lost none of 400.
