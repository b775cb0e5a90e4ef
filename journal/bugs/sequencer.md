# With the agent, Guava's `ExecutionSequencer` never ran a task

Found by an independent tester (a model). The future stayed pending for good, with no zone or data involved.

**Cause.** The agent replaced each listener of a Guava future with a wrapper that carries its zone. The sequencer's executor casts its listener to
its own class. A pool with a priority queue failed on a `Comparable` listener in the same way.

**Fix.** The sequencer's task keeps its zone beside it, and takes it up when it runs. That is needed, since the sequencer may run it straight after another
request's task. A listener of a class of the application's goes to a `ThreadPoolExecutor` as it is, handed in from its own zone.

Wrapping the executor for every listener was turned down: Guava's own listeners would reach a pool as a library's tasks, and lose their zone.
Any other executor still gets a wrapper, because it may keep its tasks in a plain list.

**Cost.** One small array for each listener.

**Tests.** `StockThreadsTest.aSequencerRunsEachTaskInItsOwnZone` and `aPoolThatLooksAtItsTasksSeesThemAsTheyWereGiven`.
