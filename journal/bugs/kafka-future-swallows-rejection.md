# An input was committed though a pool had turned down its stage or listener

**Found by** an independent tester (a model).

**How it showed.** `thenRunAsync(send, pool)` on a full pool or a closed `ForkJoinPool`, and a Guava listener on a full or closed pool: no output, and the input did not come again.

**Cause.** A rejection counted as told to the handler. These are thrown at a future, which keeps or logs them.

**Fix.** Where an input waits, the executor that a future will call is wrapped, and its rejection is a dropped task. That holds for any executor.
The input also comes again if a later stage deals with the rejection. To run the task elsewhere, do so in the pool's rejection handler.

**Test.** `AwaitedWorkTest.aTaskWhoseRejectionAFutureSwallowsFailsItsCall`. Its neighbour had required the commit after a rejected listener.
