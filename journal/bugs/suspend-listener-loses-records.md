# A suspending listener lost the records on which it threw

**Found by** an independent tester (a model).

**How it showed.** A Kotlin `suspend` `@KafkaListener` threw for 3 s, and 20 of 20 records were committed and never handled.

**Cause.** The starter refused asynchronous results by their declared type, and such a function's is `Object`. Spring goes by the value, and only logs its failure.

**Fix.** A listener that is declared to return `Object` or a `Publisher` stops the start. Spring's adapter gives no way to see the value.

**Cost.** A Java listener that returns `Object` must declare its real type.

**Test.** The starter's `RefusalsTest.listenersThatAGuardedConsumerCannotServe`.
