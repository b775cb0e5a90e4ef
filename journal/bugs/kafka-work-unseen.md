# An input did not wait for a bare item, or for a stream's timer

**Found by** an independent tester (a model). Two more cases were found by reading.

**How it showed.** A handler added a plain value to a worker's queue, or sent from `Flux.interval`. After a kill there was no output, and the input did not come again.
A sealed item that a second handler queued again held only one of the two inputs. An `addAll` that a full queue cut short held its input for ever.

**Cause.** The wait was tied to the `Sealed` object, once for each object, and not to the act of handing over.

**Fix.** Each put is a `Parcel`: one item in one queue, from one sender. Whoever takes it, or opens it if it is sealed, answers for it from then on, with all that they send and hand on.
What a queue turns down goes back to its sender. A taker in no zone has a `Turn`, which stands in for the zone that it lacks. A stream's timer is a periodic task like any other.

The earlier objections to this rule, and what became of them:

| Objection | Answer |
| --- | --- |
| A buffer that goes back to its pool would stop the commits | Its sender also takes from that queue, and finds nobody's work there. Such a put is not awaited. |
| So would a queue that is only used as a list | One that does not block, and was never asked for an item, is not awaited. |
| Taken is not sent, and a worker that gathers a batch comes back before it has sent | A turn ends only when the worker comes back after it has entered a zone or handed work on. |
| A client's heartbeat would stop the commits | Only a timer that is set through Reactor, RxJava or Mutiny, with no other library on the stack, is awaited. The first try also waited for RxJava's evictor of idle threads, and the test hung. |

**Cost.** A worker that never enters a zone now holds its inputs, with an error in the log that says so. It cannot be told from one that is gathering its first batch, and a wait loses nothing.

**What no rule can cover.** A value that is left in a field or a collection, or with another library, may be a cache entry that is never sent. Waiting for it would stop every handler that counts or caches.
The same goes for a queue that does not block, until the first time that somebody asks it, and for an item that a worker keeps after its turn. A handler that polls its queue before it adds to it looks like the user of a pool, from the first time that it finds nothing there.
One that calls `drainTo` did too, and is now awaited: that is no way to borrow. A stock consumer loses all of these. The handler says that they are work by returning a stage. [The proof](kafka-input-held.md) pairs each with a program that must not wait.

**Tests.** `BareItemsTest`, `QueuedItemsTest`, `ErrandsTest`.
