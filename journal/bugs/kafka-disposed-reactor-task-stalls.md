# kafka-disposed-reactor-task-stalls

Fixed.

**Found by** an independent tester (a model).

**How it showed.** With `transactions`, a Kafka handler that called `boundedElastic().schedule(lambda, delay).dispose()` stalled its consumer for 30 s.
If such a watchdog fired for every other input, 13 of 400 inputs were done in 183 s. The same code on the JDK's scheduler did not stall.

**Cause,** from reading the code. `OtherExecutors.HandIn` begins an errand for the proxy around the lambda. Only a run ends that errand, as the agent does not see a library cancel the task.
A task that is never over excuses later ones from its place only until one of them ends, so each watchdog that fires brings the stall back.

**Fix.** The errand asks the handle that the library gave for the task, and is over once that is disposed of and the task is not running.
Ending it in `dispose` itself would have raced with a task that runs on. If the whole scheduler is disposed of, the task counts as dropped, and its input is not committed.

**Test.** `ErrandsTest.whatTheHandlerCancelsOrIsRefusedIsNotAwaited`.
