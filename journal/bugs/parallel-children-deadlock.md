# parallel-children-deadlock

**Found by** an independent tester (a model).

**How it showed.** Children with redirected output, started and awaited in a parallel stream, hung for good.

**Cause.** Their end was learnt from `Process.onExit`, which the JDK completes on the common pool. All of that pool's threads were in `waitFor`.

**Fix.** A thread of the agent's own waits for the child.

**Its price.** One more thread while a relayed child runs.

**Test.** `ChildrenTest.publicOnesBehaveAsWithNoEnforcer`.
