# forkjoin-task-text-unlabelled

**Found by** an independent tester (a model).

**How it shows.** A request with religion hands a task to a `ForkJoinPool`. A public request gives that future's `toString()`, which shows the task's fields, to ads. The same goes for `ForkJoinTask.adapt`, and for `schedule` on JDK 25.

**Cause.** `Futures.declare` puts `Hold` and `ShowTask` on none of the fork-join tasks that wrap another.

**Fix.** Each wrapper's `toString` gains the label of the code that made or queued it, and that of its outcome. Unlike a `FutureTask`, it shows its task when it is done too. `adapt` notes the maker's label, and a pool's own wrappers already had it from their ticket. Constructors are not advised: on JDK 25 the shared one runs before the task is set, so plumbing could not be told apart.

**Cost.** Code that prints another request's fork-join future is raised, whatever the task's text holds.

**Test.** `TaskTextTest.theTextOfAForkJoinTask` in `adapters/exits`.
