# An agent for threads, futures and caches

## The problem

Wrappers protect only those who remember them. A forgotten pool was a refusal, but a forgotten cache or plain future was a
leak: a Caffeine cache, filled by one request, gave a member's faith to ads in the next. Nothing of ours ran on that path.

## Getting in

The agent must work in a JVM that is already running, since released programs have no `-javaagent`. That decided most of the rest.

- **No new fields.** A loaded class cannot gain one, so labels live beside their holders, in weak tables. Futures [got one later](#a-field-after-all).
- **Old frames keep old code.** A pool's worker never leaves `runWorker`, so advice there misses every pool made before the
  enforcer. Tasks are wrapped in `execute` instead. A pool that can tell, by a priority queue or `afterExecute`, gets the task
  itself, with a ticket beside it. A timer is caught in the queue methods that its loop calls.
- **One bridge.** Advice is called through `invokedynamic` and one class defined in `java.lang`. So it is ordinary code in the
  enforcer's class loader. A jar on the boot class path would have switched off class data sharing, and needed a bridge for each hook.
- **A jar with no dependencies.** `-javaagent` puts the jar on the system class path, where Spring Boot's nested Byte Buddy is out
  of reach. So the jar only keeps the `Instrumentation`, and the enforcer weaves.

We assumed that any recent Byte Buddy would do. Running the tests on 1.14.12, 1.14.18 and 1.15.11 showed that they refuse advice
that is not public, even through `invokedynamic`. Spring Boot 3 picks such versions. `AsIfPublic` is the answer.

## Who inherits a zone

Tracing agents give a context to every task and thread. For us that is a leak: Netty starts its loop inside the first request
that needs it, and would then send everybody's data under that request's label.

| Option | Why not alone |
| --- | --- |
| Inherit always, except in known loops | An unknown library leaks |
| Inherit until the request is over | It loses the event that a task emits after the reply, and still leaks while the request lasts |
| Give long-lived work the label of all that the service has held | Sound, but it writes needlessly strict labels into rows for good |
| Inherit only in the application's own code | The application has workers too |

The rule combines them. Only the application's code inherits, with a short list of library classes that run one job. A platform
thread or periodic task keeps the zone only until the request is over. And code that takes from a concurrent queue has shown
itself to be a worker, and loses the zone at once. Its price is that a producer and consumer within one request must wrap.

Two versions of this were wrong. The walk to a thread's starter skipped all of `jdk.internal`, so an HTTP client's selector
counted as the application's. And the queue rule spared items of the mesh's and Kafka's classes, to save time, which spared a
batch of producer records too.

What remains is a task that drains a plain list. That is a raw value in a collection, and the manual says so.

Work with no zone may still hold data. So it keeps a label without a zone: it cannot send, but its logs, its results and any zone
that it enters have that label.

## Futures

The 42 methods that take a callback end in 14 private ones, the same on JDK 17 and 25. A future takes its completer's label at
that moment, not the completer's zone: a request that shares a public value and reads religion later should taint nobody.

A stage can pass an outcome on without running a callback, so its mark points to the marks upstream. It must not point to the
futures. A pending future holds its dependents, so a weak table's value would have kept its own key alive.

A weak entry is dear: `submit` goes from 170 to 1,100 ns. So futures that the JDK makes for a stage are swapped for a subclass
with a field, and most others are only those that code makes with `new`.

The mesh's own futures and caches serve all requests, and must raise nobody. Exempting each by hand would rot. Instead, a read
that would raise a zone, which is rare, looks at the stack to see for whom it is made.

`static final DONE = completedFuture(null)` would take the label of whichever request loads its class, and give it to all later
ones. The stack is checked for a class initialiser, but only for 200 ms after a class has loaded. A miss costs a needless label, never a leak.

## Caches

| Option | Why not |
| --- | --- |
| Box each value with its label | Needs a facade from the start, so it misses a static cache, and breaks weak values |
| A weak table by value | `Boolean.TRUE` is one object under every key |
| One label for a cache | One member's religion closes every member's entry to ads |

A cache has a ledger by the key's hash and the value's identity, written before the entry can be read. An entry that it does not
know has the label of the whole cache. That one rule makes the rest safe: the ledger may sweep out old keys with no lock, and
give up above 100,000 keys.

A refresh runs in a zone of its own. In the reader's zone, one sensitive request would have raised a hot public entry, and each
later refresh would have inherited that from the old value.

A memoized supplier is mostly a lazy client. Giving it its first caller's label would taint every request, and counting only the
labels that it reads would trust each adapter to report even those that change nothing. So it has no label only if it was made
outside a request and never asked for the zone.

## Cost

All of this was measured on a machine that was busy with other work, except the last paragraph.

The start took 0.8 to 1.0 s of the calling thread's CPU. Byte Buddy built a method graph of each class that nothing used. Without
that it took 0.8 s, and with the guards of exits 0.9 to 1.0 s. About 870 of its classes load.

In the stand-in's busiest services, 11% of 1,096 samples of running Java code were in the agent. We expected the weak tables. Over a third
was `ClassValue`, whose chain of loads misses the processor's cache in a service that wakes for each message. With one look-up for
all facts behind a small array, and no new scope for a stage that is in its zone already, it was 9% of 1,193 samples, at a lower
rate. The first touch of a task's class is still the largest part. The samples leave out the kernel and native code.

On a quiet machine at 5,000 requests a second, before that change, CPU a request was 4,594 to 4,697 µs, against 4,452 to 4,573 µs
for the release without the agent. That is 3.6% more, and includes other changes. So the aim of 1% is not shown to be met.

The same comparison at dc3bfee, with that change and with the guards of exits, queues and cached values, gave 4,698 to 4,825 µs against 4,429 to
4,565: 4.1% at the medians. Services took 251 to 261 s against 240 to 250, and PostgreSQL 39 to 40 against 41 to 42. The aim is missed.

The promise check's overload run found a cost that the main job hides. Each refusal for a full audit queue made an exception and a failed future,
and each got an entry in a weak table. Young collections took 120 to 500 ms, and denials fell from about 280,000 a second to 41,000 to 95,000. The
audit's exception has a fixed message and is no longer marked, and a failed future now holds its mark in a field.

## A field after all

A profile of ten services on one 8-core machine, at 2,500 requests a second, had 5.5% of their CPU in the agent. Nearly half was the weak table
of marks: each future that code makes with `new` took a first identity hash, a weak reference and a lock, all cold in the cache.

With `-javaagent`, the JDK's three future classes are not loaded yet when the agent's jar runs. So it adds one field to each. Byte Buddy is out
of reach then, and appending a field needs only a walk of the constant pool. An agent that attaches keeps the table.

| Build | Agent's share of the services' CPU, one figure a run | `submit`; a chain of four, ns |
| --- | --- | --- |
| Weak table | 5.5% | 451 to 492; 538 to 546 |
| The field; no table look-up for a class that never had a mark; no set for a short chain | 3.6%; 3.7% | |
| And no mark for the future inside each call of a gRPC server | 3.4%; 2.6% | 201 to 210; 308 to 315 |

The services themselves changed between these builds, and the samples leave out what the agent adds to compiling and collecting. Services are about
half of all CPU, so the aim of 1% is still missed. What is left is spread out: entering a callback's scope, thread-local look-ups, and the table of sockets.

The start did not get cheaper. Reading advice only for classes that load was expected to save a tenth. The installing thread took 716 to 932 ms with it and 609 to 897
without, seven runs each, and 589 to 955 before thread locals and other libraries were added. The profile is flat: a fifth loads classes, and two fifths weave.
Writing the calls with bare ASM would cut most of it, at the price of our own handling of stack frames. That was not tried.
