# Coroutines and traces

**The problem.** An independent tester (a model) ran 18 cases with Kotlin's coroutines, and 11 were wrong. A request's coroutine had no zone after `withContext`, so its queries were refused.
On Kotlin's dispatchers it had no label either, and wrote a faith to a file and the log. Channels, flows and deferred values dropped labels.

| Option | Why it was or was not chosen |
| --- | --- |
| Carry the zone with each dispatched task | Not built. A coroutine is dispatched by whoever wakes it: a timer, or another request. |
| Open a scope around each resumption | Not built. A zone that the coroutine itself has entered would be lost at its next suspension, and its label with it. |
| Let the heap's barriers cover the library | Not built. The scheduler's state is shared by all requests, and would raise them all. |
| **A coroutine has a `Strand` of its own** | Chosen. All that a thread holds was already becoming one value, so resuming is one swap of a thread local. |

A coroutine is found by its context, which all its frames share. A block of `withContext` shares the strand of the coroutine that waits for it.
Channels and flows are labelled like queues. A waiting coroutine has no thread to raise, so it notes what it waits for, and gains that label as it resumes.
A state flow reads its value with no call that the agent could advise. The label is taken at the `ensureActive` that follows the read, since any earlier point would race with a writer.

**Traces.** OpenTelemetry's batch thread printed a span's attribute as public. Labelling its queue was not enough in principle: a server's span ends after its zone, on a thread that holds nothing.
So the span has the label of its writers, and the exporting thread gains it. That thread keeps it, since it keeps its batch.
