# spring-bad-record-is-tombstone

**Found by** an independent tester (a model), in the starter that 3a39c74 added.

**How it showed.** With Spring's `ErrorHandlingDeserializer`, a record that could not be read reached the listener as null. The listener deleted the member's row, and the record was committed and not parked.

**Cause.** That deserializer gives null and notes the failure in a header, which only Spring's own container looks at.

**Fix.** `FailingDeserializer` throws if the header appeared during the call, for keys and values. The adapter then retries or parks as for any deserializer's failure.
A real tombstone, and a value from Spring's recovery function, still arrive.

**Cost.** A batch listener gets no null for such a record either, where Spring gives it one.

**Test.** `ListenersTest.aRecordThatCannotBeReadIsParkedAndOnlyATombstoneArrivesAsNull`.
