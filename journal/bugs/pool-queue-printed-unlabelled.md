# pool-queue-printed-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A public zone logged a pool's queue, and with it the faith in a waiting task.

**Cause.** A task gave its label only if the application called the queue itself, and not through a formatter or `String.valueOf`.

**Fix.** A walk over the queue gives it if the application is anywhere behind the call, unless an executor is between them.

**Cost.** A longer look at the stack for each such task.

**Test.** `StockThreadsTest.whoeverLooksAtAWaitingTaskGainsItsLabel` has the new cases. It failed without the fix.
