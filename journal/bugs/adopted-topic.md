# adopted-topic

**Found by** an independent tester (a model).

**How it showed.** A plain producer wrote an adopted topic. Its source gained `religion`, `apply` listed no copy, and ads consumed the records.

**Cause.** A plain producer has no enforcer, so it makes neither counts nor gaps.

**Fix.** The search adds an edge from each writer to its topic, from the audit's record of the adoption. The words of that record are now a stored
format, in `Adoption`. A new entry in the registry, as the finder suggested, would be quicker to read, but would miss every adoption made before it.

**Cost.** The audit has no index by kind. So once the registry has a decision about any topic, a change that grows a source reads the whole audit. That was not timed.

**Test.** `EarlierCopiesTest.topicThatAPlainProducerWasLetWriteHoldsItsCopies`.
