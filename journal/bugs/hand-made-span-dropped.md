# hand-made-span-dropped

It came with the fix of [server-span-leaks-url](server-span-leaks-url.md).

**Found by** an independent tester (a model). Code starts a `SERVER` span in no zone, enters a zone, and only then makes the span current. The span was never exported.

**Cause.** Nothing tied the span to that zone. To take the thread's last span would take another call's on an event loop.

**Fix.** A span that is first made current inside a zone has the last label of each zone in which it is made current.
One that was first current in no zone, as a server's tracer's is, still needs its request to be admitted: a tracer may bring it into another request's zone.

**Cost.** Once a process has started such a span, each `makeCurrent` asks for the current span.

**Left.** OpenTelemetry's Java agent has its own copy of the context, which is not watched. There, such a span is still dropped.

**Test.** `CollectorTest.aServerSpanThatIsMadeCurrentOnlyInsideItsZone` failed without the fix.
