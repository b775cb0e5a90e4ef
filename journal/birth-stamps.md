# Stamps at birth, and loops with no barriers

**Problem.** Ordinary code in a labelled request ran about 20 times slower than with no agent, and at worst 350. The main job hid it, as its services hardly compute.
Each barrier went through three thread locals to find the zone, and each array or list that a request wrote took a weak reference, which the collector had to copy.

A model's throw-away prototype, with bits for labels, had reached 1.14. It missed one race, and lacked sub-zones, declassifiers, exemptions and members. This design keeps all of those.

## What was built

1. **A permit for each thread** holds its label and what it has read. The enforcer withdraws it through `Watch`. A rise tells the watchers *before* the label shows: another thread that found the label raised would otherwise take its data and write under the old permit.
2. **A woven object is born with its request's shadow,** and that request's writes set a bit for their field. The prototype labelled the whole object at birth, which raised those who read a helper that a framework kept. The bit needs no atomic write, since only one thread sets it.
3. **Arrays and containers have a number in the header.** Each is born with no label and gains one at its first write, for the same reason. The hash code tells whose it is.
4. **An array in the weak table has a summary in its header,** so that a buffer which all requests use is read at the same speed.
5. **A loop that only computes has a second copy.** Fields that it sets stay in variables. The arrays that it reads are compared with their first headers at each store, exit and throw.

## Measured

Thread CPU and pauses, over the same with no agent, on 32 cores. The runs of the new design went side by side, and so were noisy. These six are the cases that it was tuned on.

| | bitmaps | count | group | json | rank | solve | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, JDK 17, one run | 16 | 1.9 | 15 | 3.4 | 52 | 401 | 17.9 |
| Steps 1 to 3, on a crowded machine | 1.3 | 1.2 | 1.6 | 2.2 | 4.3 | 9.8 | 2.5 |
| With step 5, the same | 1.7 | 1.3 | 1.5 | 2.4 | 1.5 | 4.5 | 1.95 |
| All, JDK 17: medians of three | 1.5 | 1.3 | 1.6 | 1.2 | 2.3 | 4.1 | 1.71; 1.78; 1.84 |
| All, JDK 25 | 1.4 | 1.3 | 1.6 | 2.1 | 1.9 | 5.3 | 1.83; 1.96; 1.99 |

**The goal of 1.15, and 1.5 at worst, is missed.** Ten kinds that the tester wrote gave 2.3, and 9.2 for protobuf's builders, before those had marks. They were not timed again.
The project's own benchmark is in [the manual](../docs/heap.md#cost). A small service's start takes 2 to 6% more CPU than before.

**Young pauses in the main job are not settled.** At 3,000 requests a second and 25 s of warm-up, no guarded run ended within two minutes, old or new, and the host withheld up to a third of the CPU.
Their median pauses were 38 and 32 ms before, 16 now, and 8 with consent, against 1.7 with no mesh. That suggests a gain, and shows nothing about the goal of 1.3 times.

## The race in a loop

A loop copies a shared array to another, while a labelled request writes the first and a third reads the second. A check before and after the loop misses that. These were timed by hand, in one JVM, over no barriers:

| In each turn | Dot product into a field | `a[i] -= b[i] * x`, 40 items | Down a column |
| --- | --- | --- | --- |
| A fence, and a check for each array, loaded anew | 4.0 | 2.5 | 1.9 |
| A fence and one check | 1.4 | 2.3 | 1.25 |
| The checks with no fence, which is unsound | 1.04 | 2.1 | 1.27 |

So a store to a field moved out of the loop, and a store to an array pays. Even an unfenced load of a header keeps the JIT from using vector instructions. **This is what stands between the design and its goal.** Three ways round it were thought through and not built:

- *The writer waits* until every running loop has ended. That needs a fence at each loop's start, loops that are known to end, and a scan of all threads.
- *The target is marked busy* for the loop's length, and its readers wait. That takes two atomic writes for each loop, so it pays only past about 50 items, and threads that share one result array would take turns. It is the likeliest next step.
- *A counter of all rises* in place of the headers. It changes all the time in a busy server, and its slow path would be compiled into every loop.

## Settled

| Question | Answer |
| --- | --- |
| Numbers run out, as labels differ by member | Nothing tells when an object has died, so none is used again. They take at most 4% of the heap, and a quarter is kept for labels with no member. After that a new label uses the weak table. ([That failed](members-in-headers.md).) To fall back to a coarser label would have blocked every member's cached list |
| A header names no request, which a declassifier needs | No two requests have the same hash code with the same number. See below |
| It names no writer, which an exemption needs | An exempt class's write, and any other request's, moves the stamp to a cell, which names each writer. An exemption that comes later does not free what a header had |
| A lock moves the header | It is followed with no lock. To ask for the hash code moves it from another thread's stack to a monitor, and waits out a monitor that is being given up |
| Other JVMs | A sample is marked, locked and waited on at start, and the release, processor and collector must be listed. Any other JVM uses the weak table |
| A rise, or a sub-zone | What was made before may have been shared. Such a map gets a stamp for each key, and such an object's listed fields become stamps |

## What failed

- **Hash codes from a step of the golden ratio.** Ranges of different requests overlapped "one time in ten million". An independent tester (a model) made 400,000 arrays in one request, and its declassifier then released five arrays of 30,000 others. Ranges are now handed out, and given back when the request is over.
- **Arrays born with their label,** which spared a loop its first write. The tester's `ThreadLocal.withInitial(() -> new byte[8])` then closed a service for good.
- **One label for a request's own map or object, raised with the request.** A map that was shared while public lost its label for each key. The tester found more needless labels than leaks.
- **No mark for an array that never leaves its method.** One that is lent to a helper meets that helper's barriers, and took 228 times as long. None of the thirteen cases that the design was tuned on did that. The project's own benchmark found it at its first run.
- **Static helper methods for a class's barriers** were dropped before they ran. A call of one waits for the class's initialiser, which may be waiting for that thread.

## Counters

A token bucket or an `AtomicLong` of ids still passes labels from each request to the next. No safe rule was found. Each request learns how many came before it, and a labelled one may take a token or not by what it has read.
To tell those from harmless ones needs to know that the branch did not depend on the data, which barriers cannot see. A block names the field and the line, for `heap_exempt`.

## Entries at any size

A cache's ledger and a map's cell fell to one label at 100,000 keys, to bound their memory. That blocked all ads some minutes after a start. The ledger now grows with its cache, and a cell may have 100,000 keys beyond its map's capacity.
A loader still runs in its caller's zone, so a loaded city has the label of whoever asked first. A fresh zone is safe only for a key that is declared public, and the policy has no way to say so.
