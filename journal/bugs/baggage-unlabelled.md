# baggage-unlabelled

**Found by** an independent tester (a model). A request made OpenTelemetry baggage with a faith current, and did not close the scope. The thread's next request read it, and stayed public. Brave's baggage did the same.

**Cause.** All of both tracers was listed as having other advice, which covered only spans and log records.

**Fix.** A context that is given a value is stamped, and so is each that is made from it (`Contexts`). To fetch a value reads that stamp, also for a propagator. Spans are left out, or each request would be raised by the one before. OpenTelemetry's builders are now one place each.

**Not chosen.** To weave the tracer's thread local is one line. But a sub-zone that closes a span puts its parent's context back, and would leave its label there.

**What failed.** OpenTelemetry's agent keeps gRPC's context inside its own, and the zone is in gRPC's. So the first version asked for the zone from inside each look for the zone, and overflowed the stack. `OtherAgentsTest` showed it.

**Second inputs.** The tester found two more holders of the kind: OpenTelemetry's `TraceState` on a span that was left current, and Micrometer's `Observation.Context`.
A trace's state is stamped when it is built, unless it is the shared empty one. An observation's context is stamped when woven code names it or stores in it (`ObservationContexts`).
To stamp every write and raise every reader would be simpler. But each child looks in its parent's context for a span, so one open scope would raise all later requests of the thread. So a framework is raised only by the key values, which it copies into spans and logs.
Handlers that run in no zone get a scope, or a server's thread would keep the label. What a framework stores there by itself still has none.

**Test.** `BaggageTest`, `ObservationContextsTest`.
