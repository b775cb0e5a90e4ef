# forkjoin-task-text-unlabelled

**Found by** an independent tester (a model).

**How it shows.** A request with religion hands a task to a `ForkJoinPool`. A public request gives that future's `toString()`, which shows the task's fields, to ads. The same goes for `ForkJoinTask.adapt`, and for `schedule` on JDK 25.

**Cause.** `Futures.declare` puts `Hold` and `ShowTask` on none of the fork-join tasks that wrap another.

**Open. No fix was tried.** The tester suggests advising their constructors and `toString`.

**Test.** `OpenBugsTest.theTextOfAForkJoinTask` in `adapters/exits` is expected to fail.
