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

## What is left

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
