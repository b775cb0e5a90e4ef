# server-span-leaks-url

**Found by** an independent tester (a model).

**How it showed.** Under OpenTelemetry's agent, a filter answered a labelled request with 401. Its span, with `faith=quaker` in the query, reached a collector for analytics.

**Cause.** That agent starts the span before the mesh has read the request's label. It is in no zone, so the span was public until code in the zone happened to write to it.

**Fix.** A server's or consumer's span that starts in no zone never reaches a processor unless it is given a label. The adapters give it one as they admit its request, and so does `enter` while it is the current span.
To label it with all that the process has held would miss a request that was blocked. To take the next zone on its thread would take another call's on an event loop.
The span has that zone's last label. At first it had the label at admission, which missed a handler that enters a sensitive route, as an independent tester (a model) showed (entered-route-span-leaks).

**Cost.** A collector gets no server span of a request that read what it may not have. Requests that are denied, or served in no zone as on a management port, have no server span.

**Test.** `CollectorTest.aSpanThatStartsBeforeItsRequestsLabelIsRead`. The adapters' part was checked only with the tester's scripts, and gRPC's not at all.
