# An input did not wait for what its task sent from a zone of its own

**Found by** an independent tester (a model), as a variant of [kafka-zoneless-task-loses-output](kafka-zoneless-task-loses-output.md).

**How it showed.** A subscriber of Guava's event bus has no zone, so it entered one, as the refusal advises, and sent. The input was committed while the record was still in the producer.

**Cause.** The new zone belonged to no call. The same gap lost the output if `enter` itself was refused.

**Fix.** A zone that is entered by a task which a call still waits for belongs to that call, and a refused `enter` fails it. A worker that has outlasted the wait enters zones of its own again.

**Cost.** For its first 30 s, all that a worker does is part of the call that started it, also for other requests. Its writes to keyed state then stand or fall with that call.

**Test.** `HandlerTasksTest.aZoneThatATaskWithNoneEntersIsPartOfItsCall`, whose two cases failed without the fix, and `aWorkerThatIsNoLongerWaitedForEntersZonesOfItsOwn`. The finder's script passes.
