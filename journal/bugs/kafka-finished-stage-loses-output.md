# A stage of a finished future lost its failed send

**Found by** an independent tester (a model).

**How it showed.** A handler called `thenRun` on a future that was done. The stage's send failed, and the input was committed with no output, no dead letter and no retry. Guava's direct listeners did the same.

**Cause.** The callback ran on the handler's thread, needed no scope, and so had no errand. The failure that `get` threw counted as the handler's to deal with, though it ended in a future that nobody read.

**Fix.** Such a callback has an errand while it runs, so it is a task like one whose future ends later.

**Cost.** One more errand for each such callback in a handler, and a look at the zone's owner elsewhere. Not measured. As with any task, a record that is too large must be replaced in the same stage.

**Test.** `HandlerTasksTest.aCallbackOfAFinishedFutureIsATask`. The stage and the listener failed without the fix. Beside them, a stage sends a shorter record and a handler catches its own failure.
The finder's script passes both of its cases.
