# Who calls a queue or a future

**The problem.** A queue takes a label only if the application fills it, since a client's own queues serve every request. The agent walked
the stack to tell, for each item that a labelled thread queued. gRPC queues three or four commands a call. With the agent, a 200-byte echo ran at 0.29
of its plain throughput, and the walks were 281 µs of the main job's request. Nothing had shown it, since the hops were timed without the agent.

| Option | Why it was or was not chosen |
| --- | --- |
| Exempt gRPC's commands by their class | Prototyped: 0.94 of plain. The JDK's HTTP client queues plain buffers, so it needs another case, and so would the next library. |
| Remember the answer for each queue | Not built. Clients make queues for each exchange, and the application may fill a queue after a library has. |
| Only listed libraries raise a flag, and all else counts as the application | Not built. A library's call through a method reference would label its queue for good. |
| Change a class once it has caused many walks | Not built. It touches the fewest classes, but redefines them under load, with a pause each time. |
| **Each call site names its class** | Chosen. The answers are those of the walk, which stays for calls that have no site. |

A site stores the receiver, its own class and the kind of call in a thread local, and clears that after the call. Advice believes it only for the same receiver and kind, and clears it if the call throws.
Without those rules, a library's failed `get` would be taken for the application's next one, and drop a label.

With `-javaagent`, `HopThroughput grpc 200` gave 0.38, 0.34 and 0.33 of plain at 87e1fe6a, and 0.93, 0.88 and 0.92 at b026f7b6. CPU for a call fell from 81 to 106 µs to 30 to 37.
The runs alternated on a shared machine, and the later commit also has the heap's barriers.

Classes that were loaded before the agent are picked by their constant pools, which the JVM gives without redefining them.
The first build also changed the accessors that JDK 17 generates for reflection. They cannot name their own class, and failed with `NoClassDefFoundError`.

**What still walks:** starting a thread by hand in a zone; a labelled call through reflection, a method reference or a library's helper, or from a method that was
running when the agent started; a future that is made within 200 ms of a class's load; emitting to a reactive sink; a failed future in a Kafka handler.
`StackWalksTest` sees every walk in its JVM, and wants none in 40 warm requests over pools, gRPC, HTTP, JDBC and Kafka.

## What queueing a lambda costs

A pool's queue must find a lambda that it holds, so the ticket waits beside it in a weak table. That was first built without timing, and was over ten times dearer than the wrapper.
A request handed 1,000 new lambdas to a held worker and then let it run, with `-javaagent` and G1. These are nanoseconds of CPU for a task, in warm rounds of 500,000 on a busy machine:

| Build | Caller | Worker | Whole process |
| --- | --- | --- | --- |
| 87e1fe6a, with a wrapper | 70 to 160 | 80 to 200 | 200 to 440 |
| A weak entry, left to the collector | 1,220 to 1,460 | 750 to 850 | 3,580 to 5,140 |
| **The entry is removed with its last ticket** | 470 to 530 | 430 to 460 | 940 to 1,100 |
| The same build with a wrapper, in a pool older than the agent | 150 to 190 | 310 to 360 | 480 to 680 |

A sender may hold a mark just as a worker removes it, so a removed mark refuses tickets. A strong table was not built: it would keep for good each task that is taken straight out of the queue.

## Beside another agent

OpenTelemetry's transformer uses thread locals and queues, so our advice runs while a class loads. If the advice needs that class, the JVM throws `ClassCircularityError`.
Thread locals no longer have advice, which ended the reported crash. A stream in `Author` then caused the same error, so the installer now runs the common parts of advice once before it weaves.

Queueing a lambda with no wrapper dropped its zone in two ways, which `OtherAgentsTest` and the tester's cases showed. The other agent wraps the task after ours has marked it, so we look through such wrappers.
And a worker that started before the agent waits in old code, which redeems no ticket, so such a pool still gets wrappers.
