# pending-future-text-leaks

**Found by** an independent tester (a model).

**How it showed.** A public zone printed each future in a pool's queue, and the log for ads got the faith in a submitted record.

**Cause.** A future was taken to show only its outcome. Until it is done, its `toString` has its task's. So has the agent's own wrapper.

**Fix.** Both give the label of the code that handed the task in.

**Cost.** One join for each task. Printing a pending future raises the caller even if its task is a lambda.

**Test.** `StockThreadsTest.theTextOfAWaitingFutureOrWrappedTaskHasItsLabel`. It failed without the fix.
