# guava-timeout-shows-unmarked-task

**Found by** an independent tester (a model).

**How it showed.** A request with religion made a Guava future from a record. A public request's timed `get` or `toString` gave the record's text with no label: with a scheduler, a fork-join pool, a sequential or lambda executor, `Zones.executor`, `transform` and `catching`.

**Cause.** `Futures.ShowTask` knew a future's label only if the future itself had been queued. The JDK's `FutureTask` had the same leak.

**Fix.** `Futures.Hold` gives each future that holds a task or a function its maker's label when it is made.

**Cost.** A future that labelled code makes has its mark from the start.

**Test.** `AfterTheScopeTest.theTextOfAFutureThatIsNotItselfQueued`.
