# completion-service-forkjoin-text

**Found by** an independent tester (a model).

**How it shows.** A task goes to a `ForkJoinPool` through an `ExecutorCompletionService`. Until it is done, the text of its future shows its fields with no label.

**Cause.** `ForkJoinPool.newTaskFor` makes the wrapper without `adapt`, and another object is queued in its place.

**Fix.** `newTaskFor` has the same advice as `adapt`.

**Cost.** One mark for each such task with a label.

**Test.** `TaskTextTest.theTextOfAForkJoinTaskThatWaits` in `adapters/exits`.
