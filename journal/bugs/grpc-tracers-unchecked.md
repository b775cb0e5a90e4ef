# grpc-tracers-unchecked

**Found by** an independent tester (a model).

**How it showed.** A stream tracer logged a faith from a header and from a status.

**Cause.** gRPC calls tracers in no zone, and a server's before the check.

**Fix.** `Tracers` shows them only status codes and the headers with a trace's ids. A client's runs in its caller's zone. A server's cannot wait for the check: gRPC needs it at once, and a single request's label comes with its message. `callExecutor` is shown the same, and a binary log is refused.

**Its cost.** Tracers lose baggage and descriptions. gRPC cannot replace a factory in `CallOptions`, so a copy's field is set by reflection.

**What is left.** A server's tracer still sees codes and the sizes of messages.

**Test.** `BystandersTest.tracersSeeCodesAndTheTracesIds`.
