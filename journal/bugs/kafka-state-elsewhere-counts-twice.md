# Keyed state on other brokers than its input counted twice

**Found by.** The manual stated it as a limit.

**Cause.** No transaction spans two clusters, so the state was committed before the offset.

**Fix.** A handler's write to such a state is refused, and so is such a producer for `transactions`. Reading is allowed.
It is a refusal and not a plain exception, which would have parked every input, or been swallowed by a task. Two lists of addresses are one cluster if they share one.

**Test.** `HandlerStateTest.aHandlerMayReadAStateOnOtherBrokersAndCannotWriteIt`.
