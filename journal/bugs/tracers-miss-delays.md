# tracers-miss-delays

**Found by** a reviewer (a model), by reading gRPC's changes.

**How it showed.** gRPC 1.86 replaces `recordAttemptDelayStart`, `recordAttemptDelayReasonChanged` and `recordAttemptDelayEnd` of a client's stream tracer, and gives the tracer's factory three like methods.
Under that version a guarded tracer heard none of the six. Nothing leaked and nothing threw, as gRPC never calls the old names: a service only lost its metrics and spans of waiting calls.

**Cause.** The guard wraps each tracer and forwards method by method, so one that it does not override is dropped. That is the safe default, since a new method may carry a call's text. But nothing told of a new one.

**Fix.** The guard declares both generations, and calls the newer one by reflection. Raising the project's own gRPC would have moved the fault to services that stay on 1.85. A call may begin to wait before it is started, so its factory is then called in no zone.

**Tests.** `TracerVersionsTest` calls every public method of a guarded factory and tracer, under the gRPC that is built with and under 1.86's API. So the next upgrade that adds a method fails the build. With the earlier guard, the second case fails.
