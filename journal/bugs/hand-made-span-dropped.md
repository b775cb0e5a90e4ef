# hand-made-span-dropped

Open, rank 3. It came with the fix of [server-span-leaks-url](server-span-leaks-url.md), which stays because that bug leaked.

**Found by** an independent tester (a model). Code starts a `SERVER` span in no zone, enters a zone, and only then makes the span current. The span is never exported.

**Cause.** Nothing ties the span to that zone. To take the thread's last span would take another call's on an event loop.

**A fix was built and undone.** It gave such a span the label of each zone in which it was made current. An independent tester (a model) showed that this leaked (span-takes-public-step):
a request's public login made the span current, its sensitive handler ran under a child span, and a collector for ads got the URL. That a zone uses a span does not show that it has the request's label.

**Test.** `CollectorTest.aServerSpanThatIsMadeCurrentOnlyInsideItsZone` is expected to fail.
