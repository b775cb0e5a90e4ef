# A task that threw was never over

**Found by** an independent tester (a model).

**How it showed.** A handler gave a `Runnable` of its own class to a stock pool, with `transactions`. After one task threw, 100 inputs were committed and 3 of 99 outputs stored.

**Cause.** Such a task is queued unwrapped, and its errand ends when its worker looks for the next task. A worker whose task throws dies first, and so does a timer's thread.
The wait ran out, and the place was excused with a witness that never ended. No later task was waited for, so none could send in the transaction.

**Fix.** An errand is over once the thread that ran it has terminated. That covers pools and timers in one place.

**Not taken.** Closing the task's scope as the worker dies. The handler of uncaught exceptions, which prints the task's message, would then run without the task's label.

**Cost.** One look at a thread's state. Tasks that were queued in a timer that has died never run, and are waited for like any dropped task (K3).

**Test.** `HandlerTasksTest.aTaskThatKillsItsThreadIsOver`, for a pool and a timer. Both failed without the fix.
The finder's script stored 99 of 99 outputs.
