# A span missed the route that its handler entered

**Found by** an independent tester (a model), in the fix for [server-span-leaks-url](server-span-leaks-url.md).

**How it showed.** A Spring handler entered its sensitive route, and its query still reached the collector.

**Cause.** The server's span had the request's label from its admission.

**Fix.** It has the zone's last label.

**Cost.** A collector gets no server span of a request that read what it may not have.

**Test.** `CollectorTest`. The finder's script failed without the fix, and the test was not run without it.
