# Holders that the agent has no advice for

## The problem

After two trials, the manual still listed thread locals, Hibernate sessions, request attributes, other libraries' caches and futures, and
servers with no adapter. Each new library meant one more class name in a list. The aim was to be left with values that code itself keeps.

## Finding a holder without knowing its library

| Option | Verdict |
| --- | --- |
| Rewrite the application's call sites of standard interfaces | Libraries would pay nothing. But a running `main` keeps its old code, and a call through another library is missed. Not built. |
| Label every library object that the application passes a value to | One faith would close the shared `ObjectMapper`. Not built. |
| **Classes by what they or their direct supertypes are called, and methods by their usual names** | Chosen. Ehcache, cache2k, JCache, Commons Lang's lazy values, Netty's futures and JCTools passed with no line for any of them, but for Netty's listeners and the three standard interfaces. |

It is still a guess from names: a store that is called neither cache, queue, future nor lazy is not seen.

From outside, a load looks like a read. The sign is that something asked for the zone during the call. The first version was fooled by
itself: JCache calls Ehcache, our advice there asked for the zone, and every reader labelled the entry. A library's calls of its own caches
are now skipped. cache2k's `asMap().put` turned out to be an entry processor, so those count as a read and a write whatever they return.

## Thread locals

Advice on `ThreadLocal.get` runs for gRPC, the JDK and the enforcer too. Their thread locals are known by a hash code in a small array, which
is one load. It did not show in a profile of 29,000 samples. Whose a thread local is gets decided once, by the stack.

Labelling every library's value would have spread one request's label through Jackson's buffers to all later ones. So a library's
thread local has a label only for a string or an object of the application's, unless its class is called a holder.

`finally { busy.set(false); }` would have closed the thread for good. A scalar that was there without a label gets none when it is set again,
which tells no more than not writing at all.

## Code in no zone

A thread that took a task's result and then entered a zone sent it as public. It now keeps the label, as a queue's worker does. A dispatcher
that only waits for its jobs must not creep, so `null` and sealed results leave nothing. The test kit clears the thread between tests.

A local variable that outlives its scope is not covered. From outside, that is the same as a loop that enters a zone for each job, and
raising the second zone by the first would close every such worker after one faith. It is a raw value that code keeps.

## Servers that do not block

Their I/O thread may write for any request, so they get the rule of clients that do not block: all that the process has held. A servlet
container's TLS handshake comes before any filter can claim the connection. So containers are trusted while a `MeshFilter` is alive, and
a port loses that when a request reaches a servlet past the filter. The price is that a management port needs the filter too.

## Results

Both earlier sets of programs were run again. Of 123 and 159, one leaks: the variable that outlives its scope.
Two more flows that the policy allows now fail, both with a cure: a user agent made from data, and a reply of a Tomcat with no filter.

On the way, an item of a guarded client's class, such as a `ProducerRecord`, was found to leave no label on a queue.

## A third set

A model that had only the manual then wrote 152 new programs, and 33 leaked. So names had not closed the kind, though they made most cures short.

| What leaked | Programs | Cure |
| --- | --- | --- |
| A task on an executor that is not the JDK's, the gRPC adapter's own event loop among them | 10 | The application's task goes behind a proxy that carries its zone |
| A copy of a logger's or a library's context map | 6 | The copy raises its reader, and a context's map counts as data |
| Memoized values, queues, an object cache, an event bus, job data | 7 | Advice for each |
| Buffers, embedded databases and other libraries' meters | 6 | They write through, refuse or keep a label |
| A buffer or builder in a thread local; a gRPC status; tasks that a pool never ran | 4 | More to look through |

Run again after the cures, none of 151 leaked, and 7 allowed flows failed. Four of those are new: an event bus, two embedded databases, and a public
Quartz job after a labelled one. The cures were written to these programs, so that says little about a fourth set.

The wrong guess was the old one again: a task with no zone is harmless because it is refused. It can log, and it can enter a zone.

Two lessons for whoever goes on. The event loop's cure broke within minutes, when the loop began to hand out its threads in place of their
group, and only its test showed that. And weaving by name can stop a class from loading, so 24,268 classes with such names, from some 600
jars, were loaded under the agent. None failed.
