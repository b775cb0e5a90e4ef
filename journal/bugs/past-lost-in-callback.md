# past-lost-in-callback

**Found by** an independent tester (a model).

**How it showed.** A variable that had left its scope reached a file for ads, if the write was in a stage, a loader, a task or a new thread.

**Cause.** The label of a thread's past did not go with the work that it handed on.

**Fix.** `Custody` carries it, and it becomes that work's past. As before it is checked at plain exits, and raises no zone. For a library's tasks and threads, see [library-drops-past](library-drops-past.md).

**Cost.** Public output in no zone by such work is blocked, as it is on the thread itself. A zone around it is the cure.

**Test.** `AfterTheScopeTest.aVariableThatACallbackOrATaskHasCaptured`.
