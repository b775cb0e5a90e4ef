# A listener that handled a failed send had its partition stopped

**Found by** an independent tester (a model).

**How it showed.** A Spring listener took a broker's `RecordTooLargeException` from `KafkaTemplate.send(...).get()`, sent a short note, and returned. Its input came again, and then stopped its partition.

**Cause.** A failure counted as taken only through Kafka's own future. The template gives out another, which its callback completes.

**Fix.** If the application's own code takes a failure from any future, by `get` or `join`, and a callback of that call has heard its cause, that send counts as dealt with.

**A trap.** The records of a batch share one exception, so matching by the cause alone would excuse a send that nobody had looked at. Each wrapper of that exception stands for one send, and the bare exception for one.

**Left.** `exceptionally` and `whenComplete` only hear, as a callback does, and the input comes again.

**Tests.** `UnsendableOutputTest.aHandlerMayTakeAFailureFromTheFutureThatItsCallbackCompletes`, and Spring's `ListenersTest.aListenerThatTakesATemplatesFailureGoesOn`.
