# What the mesh adds to a service, and what stands in the way

**The problem.** At the goal's rate [the services' machines are full](third-fleet.md), and on one machine the mesh takes about 1.5 times the baseline's CPU. Which parts of that can a small, safe change remove?

**The answer: one,** worth under 1% of a service's CPU and two thirds of a gateway's young pause. The rest is in pieces of 0.1 to 1%, or is a check.

## Where the added CPU goes

The evening peak's three commonest requests were folded to ten services. They ran with `--consent` at 700 a second on eight cores, and async-profiler sampled the services for 32 s after 75 s of warm-up.
Each side ran once, at ec6f335c. Builds filled the machine's other cores, and so its caches. A sample belongs to its innermost frame that is not the JDK's, and the declared work keeps its own barriers.

| Samples | Baseline | Guarded | % of what is added | The whole fleet, % of its services |
| --- | --- | --- | --- | --- |
| Libraries, the kernel and the stand-in | 9,593 | 9,579 | 0 | 43.3 |
| Barriers outside the declared work | | 1,491 | 23 | 8.3 |
| Compilers | 595 | 1,860 | 20 | 8.9 |
| The enforcer, labels and the lease's clock | 9 | 1,016 | 16 | 7.7 |
| The declared work | 2,234 | 3,214 | 15 | 21.1 |
| Threads of leases, the audit and wills | | 627 | 10 | In the other rows |
| Adapters | 340 | 814 | 7 | 5.3 |
| The agent's other hooks | | 447 | 7 | 2.6 |
| Collectors | 66 | 245 | 3 | 2.7 |
| All | 12,837 | 19,293 | | |

The last column is [the third fleet's](third-fleet.md) profile, counted in this way. The baseline also logged its compilations, which overstates its compilers.

## The one change

Under consent a producer names each record's member with `record.headers().add(...)`. Kafka's constructor makes those headers, so they had no [mark](birth-stamps.md).
The write took a weak cell for them, one for their list, and an anchor for the value. A request has over seven records, and the collector copied all of that. The result of `ProducerRecord.headers` is now marked, as a stream's new list is.

| | Before | After |
| --- | --- | --- |
| Making a record of 8 KB with one header, ns. Three runs in turn | 2,397; 2,717; 2,669 | 1,564; 1,717; 1,654 |
| A young pause in those runs, ms | 13.3; 15.2; 15.7 | 1.0; 1.1; 1.0 |
| The folded job, two runs before and one after: samples in that write | 109; 114 | 26 |
| Its collectors' samples | 277; 245 | 180 |
| Its gateway's median young pause, ms. The baseline's is 1.6 | 11.0; 10.0 | 3.4 |
| What that gateway's old generation gained in 38 s, MB | 38; 17 | 4 |
| Its p99, ms. The baseline's is 24 | 462; 60 | 63 |
| Its CPU a request, µs. The baseline's is 5,255 | 6,897; 7,462 | 7,465 |

On the fleet that write was 0.8% of the services' samples, and the collectors 2.7%. A run's whole CPU differs by more than that from the next run's, and **neither the CPU ratio nor the p99 is shown to have moved.**
The p99 of 462 was six slow seconds in the run that logged its compilations, and was not traced. One more run after the change is the overloaded one below.

## Why the compilers keep working

**Nothing is compiled again and again.** They are still meeting methods for the first time. These are the ten services' logs from `-XX:+LogCompilation`, in one run of each side.

| The optimising compiler | Baseline | Guarded |
| --- | --- | --- |
| Code written before the load began, MB | 21 | 56 |
| In two minutes of load | 42 | 70 |
| In the second of those minutes | 3.5 | 10.0 |
| In the measured 37 s: methods for the first time; again | 314; 74 | 1,397; 162 |
| Seconds for each of those | 1.4; 0.8 | 9.9; 3.0 |
| Traps in that time, which has a tightening | 54 | 254 |

No place trapped more than 12 times in all ten JVMs. Over half of the added code is the mesh's own, from the heap's slow paths, the policy, the enforcer and SQL's guard in about equal parts.
What comes late is code that runs a few times a second: leases, editions, the audit, and the polls and batches of quiet consumers. At ten calls a second a method needs two minutes to reach the stand-in's threshold.
On the fleet, compilers took 3 to 4% of the candidates, feeds and profiles, 11% of the gateways and up to 39% of a quiet consumer. That profile was taken while a shard was lost, so some of it is probably the paths of failures.

## Overload

One guarded run was overloaded by accident, as its host withheld 22%. It completed 91%. **Compilers took 38% of its services' samples,** against 10% in a calm run: they were still working off the start and the warm-up.
So a full machine pays twice: for the CPU ratio, which [allows 0.65](adapters-in-the-tax.md#overload), and for a longer queue of compilations. No baseline ran beside it.
In `overload.json` one service's declared work is nearly all of a request, so that file measures the barriers' ratio for `Ranking`, about 1.7, which allows 0.6. That is arithmetic: three and ten times the capacity were not run again.

## Not built

| Option | At most, % of the services' CPU | Why not |
| --- | --- | --- |
| Find what is known of a class by the class's word in a header | 1.1 | It rests on each JVM's layout, and a wrong answer is a leak |
| A copy with no barriers for a loop that draws from a `SplittableRandom` | 1 | It would speed the stand-in up, and hardly any user |
| Keep leases and wills from the optimising compiler | 0.5, for a few minutes | Estimated from their code's size. Too little to tell from noise |
| Read the boot clock less often | 0.6 | It weakens [the lease](lease-clock.md#a-third-clock-now-and-then) |
| Keep more of consent's planning with a statement's plan | 0.7 | It is in six places, each of which decides whose rows are read |
| Find a thread's strand by its id | 0.6 | It would keep a dead thread's labels, and coroutines move strands |

## The goals that stay missed

| Goal | Now | What stands in the way, and the measurement |
| --- | --- | --- |
| A CPU ratio of 1.15 | 1.45 to 1.56 | With no barriers and no more compiling, the table's other rows still add 21% to the services. PostgreSQL and control nodes come on top |
| A tax of 1.15 | 1.65 to 1.82, and 2.5 in a middle turn with consent | A fuller machine: a call [waits twice as long](main-job-with-computing.md#where-the-time-goes) for its handler |
| A tightening's turn at 1.1 of the others | Up to 1.6 | [Traps](new-policy-no-new-branch.md) in libraries and on a first block's path. In two folded runs its second had a p99 of 128 and 118 ms, and the others 36 to 94 |
| Adapters at 0.9 of plain: files | 0.48 | A write is one system call, and the count of hard links a second, so [0.6 is the floor](visible-costs.md). On the fleet a sink's own write was 50 of its 191 samples, the count 28, and the timer 59 |
| Kafka's small records | 0.32 to 0.76 | Each record has a seal to check, and under consent a member to look up: 148 and 126 of the 290 samples that the fleet's consumers spent in screening |
| Spring | Not timed again | |
| 0.85 of the baseline in overload | 0.5 to 0.6 | It needs a CPU ratio under 1.18 |
| Computing at 1.15, and 1.5 at worst. Ten other kinds at 1.25 and 2 | [1.6 to 1.75, and 2.6 to 3.4](shorter-barriers.md). [Futures 15](routes.md) | About ten instructions for each access, with a call on the slow side. In a service the declared work takes 1.44 times as long |
| Young pauses at 1.3 | 1.8 to 3.5 with consent, folded | Labels of requests under way are alive, and the old generation is half as large again. What else they scan was not traced |
| A start at 1.3 | 2 to 2.8 | [Weaving](agent-start.md), and 56 MB of optimised code against 21. Ten services were ready after 39 to 49 s, against 19 |
| Counters that do not close a service; one table of labels; loaders in a fresh zone | Not built | [No safe rule](birth-stamps.md#counters); [nothing to gain](routes.md#measured); [both ways leak](members-in-headers.md#loaders) |
