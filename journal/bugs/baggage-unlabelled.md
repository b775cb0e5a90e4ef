# baggage-unlabelled

**Found by** an independent tester (a model). A request made OpenTelemetry baggage with a faith current, and did not close the scope. The thread's next request read it, and stayed public. Brave's baggage did the same.

**Cause.** All of both tracers was listed as having other advice, which covered only spans and log records.

**Fix.** A context that is given a value is stamped, and so is each that is made from it (`Contexts`). To fetch a value reads that stamp, also for a propagator. Spans are left out, or each request would be raised by the one before. OpenTelemetry's builders are now one place each.

**Not chosen.** To weave the tracer's thread local is one line. But a sub-zone that closes a span puts its parent's context back, and would leave its label there.

**What failed.** OpenTelemetry's agent keeps gRPC's context inside its own, and the zone is in gRPC's. So the first version asked for the zone from inside each look for the zone, and overflowed the stack. `OtherAgentsTest` showed it.

**Test.** `BaggageTest`.
