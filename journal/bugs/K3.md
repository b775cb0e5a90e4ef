# An input was committed before its handler's task had sent (partly open)

**Found by.** It was a known limit at 175101c. An independent tester (a model) reproduced it.

**How it showed.** A kill lost 15 of 15 outputs that were to be sent by tasks.

**Cause.** A call knew only of sends that had begun.

**Fix.** A zone tells its call of each task that it hands to a pool or timer, wraps, or adds to a `CompletableFuture`. The commit
waits until they have ended, for at most 30 s, while the consumer goes on. A handler whose tasks have outlasted that once is no
longer slowed down for them. The first version missed `runAsync`, which brings its zone by another way. Watching the stage and not
its callback mended that, and also ends the wait for a callback that is never called.

Still open: a consumer with `transactions`, one that writes keyed state, and a record that is parked. There the commit comes
before the next call, so a task that never ends would cost each record the whole limit, and a task that writes state waits for the
very draft that would wait for it. Nor are threads, queue items, periodic tasks or tasks of over 30 s waited for.

**Cost.** Commits lag by up to 30 s behind a task that is dropped, and a rebalance waits up to 10 s for it and then repeats those
inputs.

**Test.** `InputLastTest.anInputWaitsForATaskThatHasYetToSend` and `aTaskThatNeverRunsHoldsUpTheCommitForALimitedTimeAndNoRecord`.
`aTransactionDoesNotWaitForATask` is expected to fail.
