# spring-async-send-fails-at-once

**Found by** an independent tester (a model), by reading.

**How it showed.** A `@KafkaListener` called an `@Async` method that sent with a `KafkaTemplate`, while the topic's metadata could not be had. The send failed,
and the input never came again, so its output was never written.

**Cause.** `KafkaTemplate` calls `get` on a future that is already done. The adapter took a failure that `get` had thrown to be the sender's to deal with, but a task's exception reaches nobody.

**Fix.** In the Kafka adapter: `Output.thrown` lets a failure that may pass fail the call, if a task took it. The starter needed no change.

**Cost.** The input comes again even if the task caught the failure. A record that Kafka will never take, such as one that is too large, is still the task's to deal with:
the template throws, Spring logs that, and the input commits. That case was read, not run.

**Test.** `ListenersTest.anAsyncSendThatFailsAtOnceBringsItsInputAgain` in the starter. Before the adapter's change, no output came in two minutes.
