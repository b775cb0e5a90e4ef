# What the agent costs inside a service

**Problem.** With the heap's barriers the main job's p99 ratio went from 2.9 to 5, and services used about 850 µs more a request than the baseline's.

**Method.** The evening peak was folded to 11 instances by merging the services of each purpose. It ran at 1,500 requests a second on 12 cores of a busy machine, with async-profiler
in each service and the logs of the collector and the compilers. Each column is one run, so trust only large differences. The last also has other changes, such as a new SQL client.

| µs a request | Baseline | c989eea8 | Step 1 | All steps |
| --- | --- | --- | --- | --- |
| Barriers, with what they call | 52 | 292 | 146 | 119 |
| All frames of the mesh | 72 | 628 | about 500 | 424 |
| Collector | 6 | 91 | | 19 |
| A gateway's young pauses, ms | 2 to 3 | 24 to 53 | 6 to 22 | 5 to 18 |
| Compilers, in all JVMs | 237 | 743 | 640 | 742 |

**The baseline had barriers too,** since every side got `-javaagent`. That flattered earlier ratios.

## Step 1 (2adedfd5)

| Cause | µs | Change |
| --- | --- | --- |
| The weak table. The collector copies each entry, though its object has died, and a search touched other objects' entries | 60, and most of the pauses | A woven class keeps its stamps in a shadow field, which is hidden from reflection. Hashes lie beside the entries, and the dead go after each collection |
| Arrays and buffers that only their maker had | Most of those entries | The analysis follows the JDK's buffers, and looks into methods that cannot be overridden |
| A read of a locked container, as in TLS and Kafka. The lock hides the header, and to ask for the hash made it a full monitor | 37 | The owner of a lock reads the header from its own stack |
| Five dependent loads to find a call's effect | 25 | One flat table |
| Stack walks for each new future, for 200 ms after any class had loaded, as at a first tightening | 12 | Class initialisers announce their calls to futures |

Slow paths are also kept from inlining. These changes were not timed one by one. Together, on 32 cores that ran nothing else, at 3,000 a second for 15 s after 35 s:

| | p50; p99, ms | µs a request: all | Services | Compilers |
| --- | --- | --- | --- | --- |
| Before | 24; 103 | 4,581 | 2,391 | 559 |
| After | 19; 55 | 4,046 | 1,976 | 463 |

That is one pair of three. The host withheld cores from the other four runs: two before and one after passed their time limit, and one after shed 2% of its requests at 4,451 µs.

## Later steps

- A queue that gRPC or Kafka makes for itself has a class of its own, so advice returns at once. Queues went from 27 µs to about 3.
- A container's barriers first ask whether any of its kind has an entry, and a lambda that its callee only calls gets no wrapper.
- **One run collapsed:** no request completed, and a gateway spent most of its time in `Outlet`. Each write to a plain client set the timer of every waiting reply, and each reply makes a write,
  so a backlog slowed its own draining. Replies that one grant of the lease has checked now share its timer. The collapse was not provoked again.

## Wrong guesses, and what failed

- To spare an array its stamp until it is given away [dropped labels](bugs/fresh-array-given-away.md). The figures here were taken before such arrays got their entries back.
- Deoptimisation at the first tightening: the log shows 5 to 60 methods in each 3 s across all services, before it and after.
- Advice that is inlined into the JDK: with that forbidden, C2 wrote 64 MB of code and not 65.
- To give the boot clock an address in place of an array saved little: it still takes 16 µs, of 19. A longer time between its readings would weaken the lease.
- A stamp in the header's spare bits would spare arrays their entries. A lock moves those bits, so it was not built.
- The kernel samples every 4 ms and not every 2, as was asked, so the first figures were half of these.

## What was left then

No method of the mesh has over 16 µs. A service wakes for one message with cold caches, so a step that takes 20 ns in a loop takes several hundred.

| Cause | µs | Floor |
| --- | --- | --- |
| Barriers | 119, or 2% of all CPU in that run | |
| Zones, checks, labels and the lease's clock | 100 | 5 |
| Futures, pools and queues | 55 | 10 |
| Sockets, files and timers | 35 | |
| Compilers | 500 more than the baseline | 0 once warm. Five sixths of it is methods that reach C2 for the first time, most of them gRPC's and Kafka's |
| Pauses | Three times the baseline's | An `AtomicBoolean` for each event still needs an entry, as the JDK's classes can gain no field |

## A check, and a Spring application

Each is one run on a busy machine.

| | Measured | Goal |
| --- | --- | --- |
| A check (`JMH InFlight`) | 80 ns, of which the lease's two clocks take 53. To drop one would weaken the lease | 60 |
| PetClinic REST, µs of the request's thread, last four rounds of 6,000, side by side | 980 against 868 with no mesh, or 1.13. After step 1, with other requests, 1.21 | 1.2 |
| Its public requests raised | 0 of 26,600 | 0 |
| Its start | 3.4 s more; under more load 4.9, 5.2 and 9.6. `TestMesh` takes 0.8 s, and transformers 1.7 | 3 |

## Hooks that match by name

They stay for other libraries' futures, executors, queues and sinks. Those libraries are listed, and so have no barriers, and a barrier carries a label but no zone. That is argued, not tried.

## The second round

At 84880290 the main job's services still used 600 µs more a request than the baseline's, and nobody knew where. The folded workload ran again at 2,000 a second, with one profile of each side.
It shows 390 µs, compilers included. The whole job has three times the JVMs, each colder, which is taken to be the rest. That was not proved.

| Cause | µs | Floor, est. | Change |
| --- | --- | --- | --- |
| Compilers | 148 | 0 once warm | None: see below |
| Barriers, with their look-ups of the zone | 125 | 30 | The first three rows of the next table |
| Of those, the stand-in's meters | 11 | 0 | They are no longer woven. That is a change of the measuring, and gains a user nothing |
| Futures, pools and queues | 45 | 15 | One custody for a zone. No search of the weak table for an object with no hash code, nor for a client's own queue |
| The audit's and the lease's threads | 37 | 10 | |
| gRPC's, SQL's and Kafka's guards | 47 | 20 | |
| Collector: young pauses of 10 to 30 ms against 2.5 | 27 | 3 | The first two rows of the next table |
| Sockets, files and timers | 25 | 8 | A flat table before the sockets' weak map, which took 5 |
| The lease's clock | 14 | 3 | None. 11 is the boot clock through JNA, and to read it less often would weaken the lease |
| Libraries, as a slower side batches more | -50 | | |

Nearly all entries of the weak table were payloads and one `AtomicBoolean` for each event.

Each change by itself, against the commit before it, in a labelled loop of a million steps. Three runs, with the versions side by side:

| Change | Step | ns of the thread: before; after | ns of the collector |
| --- | --- | --- | --- |
| A new array is stamped only where it is given away | Encode a Kafka record | 566 to 688; 25 to 44 | 783 to 1,092; 17 to 20 |
| An atomic has its cell in a field | Set a new flag | 396 to 430; 111 to 122 | 363 to 873; 10 to 11 |
| A plain container is told by its header | Six reads | 82 to 146; 55 to 121 | |
| One custody for a zone | A future with two stages | 314 to 519; 320 to 340 | 13 to 15; 9 to 10 |

The last two show no gain on the thread above the noise. They are meant for cold caches, which a loop lacks. The other changes were not timed by themselves.

On the whole evening peak, on 32 cores that ran nothing else, by `pmesh bench --rate 6000 --seconds 15 --warmup 45 --no-faults`, in this order:

| Run | Cores withheld | p99, ms | µs: all | Services | Compilers | Young pauses: median; longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 157ee538, before | 24% | 457 | 2,982 | 1,616 | 530 | 22; 156 |
| cc9553e3, after | 27% | 454 | 2,861 | 1,503 | 541 | 10; 92 |
| Before | 23% | 490 | 3,065 | 1,667 | 556 | 22; 89 |
| After | 3% | 89 | 3,452 | 2,034 | 356 | 4.7; 19 |
| The baseline, at 157ee538 | 0% | 47 | 2,643 | 1,598 | 113 | 2.1; 20 |
| After | 2% | 85 | 3,366 | 1,987 | 357 | 4.3; 14 |

The host starved the first three, which therefore batched more and refused up to 0.6%. So only they compare with each other: services gained 110 to 160 µs, and pauses halved.
No calm run has the old code. The last three give a CPU ratio of 1.27 to 1.31, and **the goal of 1.10 is missed.** In the last two, by thread:

| µs a request | Baseline | Guarded |
| --- | --- | --- |
| gRPC's event loops, and workers | 1,079 | 1,270 |
| Services' compilers | 96 | 280 |
| SQL's event loop | 273 | 346 |
| Kafka's producers; consumers | 156; 66 | 170; 87 |
| Audit; lease; other threads of the mesh | 0; 0; 3 | 24; 19; 19 |
| Collector | 5 | 11 |

### Compilers

In 15 s after 45 s at 1,500 a second, the folded services' optimising compiler wrote 2,340 KB against the baseline's 980. The mesh's own packages were about a sixth of that, and
methods that had been compiled before 30%, against 24%. The rest is spread over gRPC, Netty and Kafka. Why those come later under the guard is not known. The guarded side has more to compile
before them, which may be all.

The first tightening was suspected again. It loads about 15 classes in a service and throws away about 4 compiled methods, where any other second has 1 to 4. That does not explain its p99.

### Not built

- A stamp in the object's header needs a small table of all stamps, and labels now differ by member.
- To stamp an array wherever it is passed to plumbing would label shared constants.

### The first change was taken back

"Stamp a new array only where it is given away" [lost labels](bugs/fresh-array-given-away.md). The runs marked "after" had it, so they understate today's pauses and CPU.

## The third round

The folded workload ran at 1,000 a second, for 20 s after 48 s. The machine had two to four runnable threads for each core, so sizes of code are sound, and times are rough.
**No timing on a calm machine was made, so no gain on the main job is shown.** The changes below were only for speed, and have been taken out again.

### Why the guarded side compiles more

`jcmd Compiler.codelist` gave all of C2's code in the 11 services after 70 s.

| MB | Baseline | 135fd41f | Cause |
| --- | --- | --- | --- |
| gRPC, Netty, Vert.x and Kafka | 9.6 | 11.9 | 1.0 is larger methods. The rest is methods that reach C2 in more JVMs |
| The agent | 0 | 2.8 | 1.5 is the weavers, which hardly run after the start |
| The rest of the mesh, with its SQL client | 0.5 | 2.9 | It is more code |
| The JDK and others | 10.8 | 15.8 | Patterns, method handles and collections, probably much of it for weaving |
| All | 21.2 | 33.7 | The first row counts a little more of each method, so the rows do not add up |

So the ratio is 1.6 over a JVM's life, and 1.24 in the libraries. **The earlier 2.4 was a window's:** in two pairs of runs here, C2 took 1.7 times the baseline's methods in one window, and wrote 0.98 times its code in the other.

- The same library methods are 10% larger. With no barriers in the JDK's containers they are 7% larger, in one overloaded run. The rest is taken to be advice and the adapters' interceptors.
- gRPC's code is the same in the two busiest services (1,733 KB against 1,684), and 1,575 against 883 in the five idlest. The likely cause is that leases and the audit use gRPC too. That was not proved.
- Deoptimisation is not the cause: 132 of C2's methods were thrown away in the window, against 138. Intrinsics and class-data sharing were not tested by themselves.

### Each change by itself

A labelled loop encodes records of 400 bytes as the stand-in does. Each row has the changes above it. The versions ran side by side.

| Change | ns of the thread | ns of the collector |
| --- | --- | --- |
| Before | 714; 824; 892 | 1,007; 1,030; 1,305 |
| A new array is stamped once, as its maker returns it | 542; 581; 678 | 802; 812; 1,022 |
| One stamp serves a class's writes to an array in one request | 505; 521; 566 | 390; 722; 815 |
| Each of eight tables keeps its cells oldest first (replaced) | 517 | 507 |
| One table, oldest first, with striped locks | 533; 553 | 215; 240 |

The collector's cost was cache misses: it met the cells in the order of their hashes. Eight tables still made it cross the young generation eight times.

The first change is not [the one that lost labels](bugs/fresh-array-given-away.md), since no stamp is left to a caller. A maker that calls unknown code keeps its barriers, as that code may leave the zone.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A future's mark is made with no fence, and raised with no lock | ns for two stages, six loops | 900 to 995 | 739 to 873 |
| The weavers are kept from C2 | MB of C2's code for the agent | 2.8 | 1.2 |
| A container's write tests its header only if one of its kind was shown (taken back) | MB of the same library methods | 10.3 | 10.4 |

The loop overstates the gain. In the folded workload:

| µs a request | Baseline | Before, two runs | After, one run | Floor, est. |
| --- | --- | --- | --- | --- |
| Young collections | 5 | 22; 23 | 18 | 5 |
| Barriers | 0 | 120; 140 | 123 | 30 |
| Futures | 0 | 29; 35 | 37 | 15 |

A second run after the changes had five runnable threads a core, and shed 17% of its requests. Its collections took 20 µs for each request that was due.
A collection still copies 1.4 MB against the baseline's 0.5, since each payload's cell keeps its zone's label alive.

### What is left

- Finding the thread's zone takes two thread locals, and is 30% of the loops for futures and flags.
- A payload needs its cell, because plumbing may keep it.
- Without `-XX:+DebugNonSafepoints`, a profile charges an inlined barrier for its neighbours: it showed GHASH under `ByteArrayOutputStream.size`. So the containers' 40 µs of the barriers are overstated, by an unknown part. The one run with that option was too starved to use.
