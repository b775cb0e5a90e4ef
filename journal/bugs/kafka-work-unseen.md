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
| A buffer that goes back to its pool would stop the commits | That very object came out of that queue as nobody's work. Only such a put is not awaited. |
| So would a queue that is only used as a list | It does, and the log says so. See below. |
| Taken is not sent, and a worker that gathers a batch comes back before it has sent | A turn ends only when the worker comes back after it has entered a zone or handed work on. |
| A client's heartbeat would stop the commits | Only a timer that is set through Reactor, RxJava or Mutiny, with no other library on the stack, is awaited. The first try also waited for RxJava's evictor of idle threads, and the test hung. |

**Cost.** A worker that never enters a zone now holds its inputs, with an error in the log that says so. It cannot be told from one that is gathering its first batch, and a wait loses nothing.

**A queue that the handler polls.** The first rule took any queue in which a call had found no work for a pool, and waited for nothing that the call added to it. So a handler that flushed its outbox and then added to it lost that item.
The same went for what a second handler made of an item. Now every new item is work. The price is that a handler which fills a pool on demand must add the new object inside `Zones.detach`, as a worker already had to. If it does not, its input waits and the log says so.
A softer rule would take the item for a buffer once another call had put it back. That spares such pools, but a queue of retries makes the same calls, and would still lose.

**A queue that nobody has polled yet.** One that does not block was at first taken for a list until somebody asked it for an item. So a service whose timer empties an outbox once a minute lost that first minute in a crash.
Every concurrent queue now counts from its first item. The guess was that a list which nothing leaves would grow without end, and so be rare. A tester showed a registry of one item, whose consumer now never commits.
An outbox that skips duplicates makes the same calls, and a wait loses nothing, so the rule stays. Such a list needs `Zones.detach`, or another kind of collection.

**What no rule can cover.** A value that is left in a field or a collection, or with another library, may be a cache entry that is never sent. `last.put(key, value)` is the whole handler both of a cache and of a service whose timer sends `last` once a day.
Until that timer runs, the two have done the same. To commit loses the second's output in a crash. To wait or to refuse stops the first, and with it every handler that counts or caches.

A queue is a field if each call takes the last call's item out and puts a new one in, such as a sum: only the newest input then waits, or none would ever be committed.
What a worker keeps after its turn, or a handler writes into a borrowed object, is in a field too. A stock consumer loses all of these. The handler says that they are work by returning a stage, or keeps them in keyed state. [The proof](kafka-input-held.md) has the other pairs.

**What the heap's barriers add.** They see each store of the handler's, and each later read. These rules were worked through on paper, and none was built:

| Rule | Fails on |
| --- | --- |
| Wait until somebody else has read what the handler stored | A cache entry or counter that nobody reads holds its input for good. A metrics scrape that reads a buffer frees it too soon. |
| Wait until the value has left its collection | A cache never lets go. A timer that sends a map and keeps it does not either. |
| Learn which places a sender has read, and wait only for those | Nothing is known before the timer's first run, after every start. A request that sends what it found in a cache makes that a buffer, whose other keys then wait for good. |
| Look for code that could read the place and send | Every cache that enriches an output has such code. |

Any rule is a function of what the program has done or could do. Take one program whose timer sends the map only if a flag is set by then, which an operator may never do. Before that moment both futures have the same code and the same history.
A rule that commits loses the output in one, and a rule that waits never ends in the other. So this part stays open.

**Refusing by default was tried next.** A handler's store into shared state would throw, and name a stage, keyed state or a declared cache as the cure. To see what that stops, a throw-away line in `Stamp.raised` at 98179f1a
noted each place that two requests had written. Twenty labelled requests then made one everyday call of each of 14 libraries. It found the bug's `last.put`, and nothing in a handler with only its own objects.

| Would be refused | Places | For |
| --- | --- | --- |
| Avro's message encoder and decoder | 17 | Buffers that they use again |
| Commons Pool | 16 | Counts and times of loans |
| libphonenumber | 4 | Metadata and patterns, loaded on demand |
| Joda-Time | 2 | Tables of years and offsets |
| JsonPath | 2 | Its cache of paths |
| Bucket4j | 1 | The bucket |

It noted nothing in Gson, Jackson, Resilience4j, Micrometer, Caffeine, FreeMarker, Commons Lang, or H2 behind HikariCP. Some of those have no barriers, so six is the least. A consumer could not decode Avro, and its author can change none of those places. **So the bug stays open.**

To refuse only the application's own stores would spare them, and was not built. It misses a library's buffer, such as a bulk indexer's. And a loss has nothing to do with labels,
while barriers see only labelled work, and none under `one_label`. The same handler would pass for a public record and throw for a faith.

**Tests.** `BareItemsTest`, `QueuedItemsTest`, `ErrandsTest`. Kafka's `OpenBugsTest` shows the part that is open.
