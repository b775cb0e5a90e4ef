# kafka-disposed-reactor-task-stalls

Open, rank 2.

**Found by** an independent tester (a model).

**How it showed.** With `transactions`, a Kafka handler that called `boundedElastic().schedule(lambda, delay).dispose()` stalled its consumer for 30 s.
If such a watchdog fired for every other input, 13 of 400 inputs were done in 183 s. The same code on the JDK's scheduler did not stall.

**Cause,** from reading the code. `OtherExecutors.HandIn` begins an errand for the proxy around the lambda. Only a run ends that errand, as the agent does not see a library cancel the task.
A task that is never over excuses later ones from its place only until one of them ends, so each watchdog that fires brings the stall back.

**Not fixed.** Two changes were considered, and neither was built:

- Begin no errand for the proxy on Reactor's schedulers, and rely on that of the pool's task. But `Schedulers.fromExecutor` need not have a pool of the JDK's under it, and the lambda's scope would have no errand.
- End the errand in `dispose`. That races with the start of the task, and a task runs on after it is disposed of.

A mistake in either could commit an input before its task has sent, which is worse than a stall.

**Test.** `ReactorOpenBugsTest.aDisposedTaskIsNotAwaited` is expected to fail. It checks the errands that an input would wait for, with no broker.
