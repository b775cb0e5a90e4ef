# consumer-span-leaks-header

**Found by** an independent tester (a model).

**How it showed.** Under OpenTelemetry's agent, a consumer blocked a record, and the record's span took one of its headers to a collector.

**Cause.** That agent has a span for each record while the poll's result is walked, before any check.

**Fix.** As for [server-span-leaks-url](server-span-leaks-url.md). If such spans are made, the consumer reads each record's label during that walk.

**Cost.** A record with no valid label of its own, or one that is polled with no lease, has no span.

**Test.** That of the other bug.
