# hand-made-span-dropped

Open, rank 3. It came with the fix of [server-span-leaks-url](server-span-leaks-url.md), which stays because that bug leaked.

**Found by** an independent tester (a model). Code starts a `SERVER` span in no zone, enters a zone, and only then makes the span current. The span is never exported.

**Cause.** Nothing ties the span to that zone. To take the thread's last span would take another call's on an event loop. No fix was built.

**Test.** `CollectorTest.aServerSpanThatIsMadeCurrentOnlyInsideItsZone` is expected to fail.
