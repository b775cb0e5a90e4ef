# spring-flux-stream-refused (open, rank 2)

**Found by** an independent tester (a model).

**How it shows.** A Spring MVC controller returns a public `Flux` as server-sent events or NDJSON. Of 300 requests, 61 were whole, 19 got 503 `NO_ZONE`, and 220 were cut.
A `Mono`, a `Flux` that is collected as JSON, and an `SseEmitter` work.

**Cause.** Spring's `ReactiveTypeHandler.AbstractEmitterSubscriber` stores each event, and hands itself to the task executor to send it. As a library's `Runnable` it has no zone, so its write is refused.
Only events that come before Spring has attached its handler are written by the request's thread.

**Fix.** None was built, and the refusal stays. These were ruled out by reading Spring's code:

| Idea | Why it could leak |
| --- | --- |
| Run the task in the zone of the thread that hands it in, or on that thread | An event that arrives during a run is only stored. The running thread then schedules it, without the emitter's label. |
| Bind the request's zone around `run` | `run` also asks for the next event. A shared publisher may then run other requests' operators on that thread, in the wrong zone. |

What is left to try is in the agent's `SpringResults`: mark the subscriber with the label of each thread that calls `onNext`, `onError` or `onComplete`, and bind the request's zone, raised by that mark, around `send` alone.
It must show that an event from a thread in no zone has its whole label.

**Test.** `ReactiveStreamsTest.aFluxStreams`, which is expected to fail. It emits after the handler is attached, so no race decides it.
