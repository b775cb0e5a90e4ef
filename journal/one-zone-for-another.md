# When code names a zone while it is in another

## The problem

The promise check was clean over 27 million transfers, and five programs of under ten lines each got a faith to ads.
All five had one shape: the code held one request's data, and the check used some other zone's label.

| The program | The label that was checked |
| --- | --- |
| A helper calls `enter`, because it also serves scheduled jobs | The route's alone |
| A pool's thread, in no zone, writes to a stream opened at start | The start-up zone's |
| An executor made from `Context.current()` in the first request serves all later ones | The first request's |
| A stored zone is attached inside a request | The stored zone's |
| Two destinations share a cookie jar | The second request's |

The [first design](zones-and-threads.md) had treated a nested `enter` as proof of a leaked scope, "since a nested entry
would be a way to drop a label anyway". It then dropped the label. That was the wrong guess: of the two readings of an
open scope it chose the one that fails open.

## Options for a nested entry

| Option | Why not |
| --- | --- |
| Throw | Safe, but the helper is a reasonable program, and with the agent every task has a zone. Each job that was scheduled from a start-up zone would fail. |
| A new zone that starts with the outer label | `faith = helperThatEnters()` returns the value to a caller whose zone never rose. |
| Always the same zone | Right while the request lives. Jobs scheduled at start would all share one zone for good, so one job's faith would close ads to all others. |
| **The same zone while it lives; afterwards a private successor for each task** | Chosen. |

The successor is bound to the task, not to the entry, so a value that one helper returns and a second sends is still
covered. What remains is safe but coarse: a worker loop on a thread that was started inside a zone keeps every label that
it has met. Starting the thread outside any zone cures that, and a block's trail shows where the label came from.

A scope that a pool's task leaves open no longer needs guessing about, because the agent closes the task's own scope around it.

## Contexts

The zone lived only in gRPC's `Context`, so whoever attached a context replaced it, and no code of ours ran at that moment.
Overriding `Context.Storage` would give that moment, but there is one override for a JVM, and tracing agents take it. So each
thread now also remembers its innermost scope, and a lookup compares the two. If they differ, the code may hold data of either
zone, and may return what it reads to either. It gets a zone that stands for both: its label is their join, and a read raises both.

Joining one into the other at the lookup was simpler, and wrong twice. A lookup that only asks whether there is a zone would
taint a request, and a read after the last lookup would reach only one of the two. A finished zone is never raised, or one stale
executor would collect the labels of all its users and hand them to the next.

Adapters that start a unit of work use `bind`, which does replace the thread's zone. They pass nothing of it in.

## Cookies and sessions

A cookie handler is called on the client's own threads, and the application can read and fill its store directly. Labelling it
would cover only the cookies that pass through our client, so it is refused. A servlet session is reached only through the
request, which the filter wraps, so its attributes could be labelled. Each has its own label. One label for the whole session would
have closed ads to a member for as long as she stayed signed in after one look at her faith.

## Error pages

The container writes an error page after the filter has returned, so error pages were off, and came back empty. Letting the
container dispatch to them fails in two ways: it logs the exception in no zone, and with no page for the error it writes its own
report, unchecked. The Servlet API cannot say beforehand whether there is a page. Tomcat's API can, so the filter asks it and
forwards there itself, inside the zone.
