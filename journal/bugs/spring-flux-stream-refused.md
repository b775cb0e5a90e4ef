# spring-flux-stream-refused (fixed, rank 2)

**Found by** an independent tester (a model).

**How it showed.** A Spring MVC controller returns a public `Flux` as server-sent events or NDJSON. Of 300 requests, 61 were whole, 19 got 503 `NO_ZONE`, and 220 were cut.
A `Mono`, a `Flux` that is collected as JSON, and an `SseEmitter` work.

**Cause.** Spring's `ReactiveTypeHandler.AbstractEmitterSubscriber` stores each event, and hands itself to the task executor to send it. As a library's `Runnable` it has no zone, so its write is refused.
Only events that come before Spring has attached its handler are written by the request's thread.

**First ideas.** Neither is enough alone:

| Idea | Why it could leak |
| --- | --- |
| Run the task in the zone of the thread that hands it in, or on that thread | An event that arrives during a run is only stored. The running thread then schedules it, without the emitter's label. |
| Bind the request's zone around `run` | `run` also asks for the next event. A shared publisher may then run other requests' operators on that thread, in the wrong zone. |

**Fix.** `StreamedResults` marks the emitter with the label of each thread that signals, and binds the request's zone, raised by that mark, around each write.
A zone around the write alone would leave a stream unable to read, since its operators run when the task asks for more. So that has the zone too, and loses it inside a shared publisher.

**Test.** `ReactiveStreamsTest` covers a late event, a stream that reads as it goes, an event from a timer in no zone, and a shared publisher.
