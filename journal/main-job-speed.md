# Following the tax on the main job

The results are in [performance](../docs/performance.md). This is what was tried, in three sittings. The second begins at
[Half the capacity](#half-the-capacity-for-11-more-cpu), and the third at [Taking turns](#taking-turns).
The latest timing is [against the release 87e1fe6a](#against-the-release-87e1fe6a).

## The baseline was the first bottleneck

I expected the audit's sync to decide the p99, since 4% of requests wait for it. The [first version](first-version.md) showed
something else: a baseline with a median of 84 ms on a machine that was 60% idle. A broker takes one request of a connection
at a time, and each waits for flushes on three replicas. The producer's default of five in flight therefore made a queue
five deep, of batches that could no longer grow.

With one in flight and batches of up to 128 KB (4b2f087, both sides), the baseline's median at 1,200 a second fell from 84
to 36 ms and its p99 from 202 to 87. Its capacity rose from under 1,200 to 8,500. This made the tax look worse, 1.13 in
place of 1.08, because Kafka's queue had hidden the mesh. It also moved the point of measurement to 5,100 a second, where
cores are scarce.

## Audit writes that nobody waited for

CPU by thread name put the control nodes at a third of the gap, for only 300 blocks a second. Most were a consumer's: it
screened each poll at once, so each poll's blocks became an audit batch, with three calls and three syncs, long before the
handler's batch was due. Since 8107abb it screens only when a batch may be due. One run each at 1,200 a second:

| | Every poll | When due |
| --- | --- | --- |
| Control nodes, CPU seconds in the run | 25 | 19 |
| Wake-ups of their commit threads, a second | 1,970 | 1,019 |
| CPU a request, against the baseline's | 1.27 | 1.18 |
| p99, ms | 98.2 | 99.4 |
| Emit to sink p99, ms | 224.5 | 221.7 |

Part of the CPU difference is drift: the brokers, which did not change, also used 4% less. The price is that a damaged label
is noticed up to one batching wait later.

## Half the capacity for 11% more CPU

The first sitting ended with a tax of 1.17 to 1.22, and a capacity of 4,200 to 5,100 against the baseline's 8,500. I suspected
threads held by audit syncs, row locks, and Raft on the write path. It was none of them. There were two causes, and neither was
in the mesh's checks.

### The ramps measured the JIT

Fifty JVMs compile for minutes, and the guarded side has about twice as much to compile. The ramps had 50 or 60 s of warm-up.
`bench-capacity` now climbs in steps within one run (08bf43e), and the compilers' CPU is reported apart. With 100 s of warm-up and
no other change to the product, the guarded side held 6,800 and answered 99.8% in time at 8,500.

The JVMs' compilation logs, in spans of 5 s over the whole fleet, showed about 20 optimized methods thrown away in most, and two
bursts in the measured part:

| When | Methods thrown away | Cause | Change |
| --- | --- | --- | --- |
| Second 0 | 230 | The meter skipped the warm-up, so the JIT compiled its branches out of every hot method. Both sides. | The warm-up counts into windows that nobody reads (093b314). |
| The first tightening | 256; the second 72, the third 47 | Each cache by policy version had never missed. Guarded only. | The warm-up applies the same policy again (4c88263). |

The second was a real cost, paid once in a JVM's life, which the benchmark then hid. It was
[removed later](#the-first-change-of-policy).

Three sets of JVM options, one run each, at the first step of 5,100 a second:

| Options | Baseline: p99 ms, CPU µs | Guarded |
| --- | --- | --- |
| As before | 214, 4,248 (the host withheld 216 s) | 171, 4,402 |
| Huge pages, and no full collection for metaspace | 149, 3,846 | 298, 4,363 |
| The same, with compile thresholds at a quarter | 111, 3,670 | 153, 4,248 |

The last was cheapest for both sides and was kept (7f61ac0), though it makes the ratio look worse. Single runs cannot rank
them surely. Brokers paused 40 to 60 ms in every young collection, with much the same data surviving each one. With a tenuring
threshold of 1 they left the list of longest pauses, but for an occasional one.

### Kafka's socket buffers lost segments

What remained was erratic on both sides: a step would fail and a higher one nearly hold. In each failed step the p99 from emit
to sink jumped from about 105 to about 250 ms.

- My first guess was the write-back of the checker's history files. The machine writes back only after 600 s, so it was not.
- A probe that watched the disk's flushes and its own wake-ups every 20 ms saw no stall at all.
- Timing each kind of store (01a1822) did it: reads and writes stayed within tens of milliseconds, while the p99 of emits went
  from 70 to between 230 and 300. That is the usual wait plus 200 ms, which is TCP's least time before a resend.

Kafka fixes its receive buffers at 32 to 100 KB, and a segment on loopback is 64 KB. A test with the baseline alone, 120,000 events
a second and a network namespace of its own, so that the kernel's counters were ours:

| Buffers | `TCPRcvQDrop` | Zero windows | Seconds of 15 with a p99 over 200 ms | p99, ms | p50, ms |
| --- | --- | --- | --- | --- | --- |
| Kafka's defaults | 6 | 432 | 8 | 267 | 24 |
| Sized by the kernel (cda914e) | 0 | 0 | 0 | 84 | 27 |

At 36,000 events a second there was one drop, so it takes large batches. One dropped segment holds up a partition for 200 ms,
which is enough to fail the 99.9% of a whole step. Labels make batches larger, which is the likely reason that the guarded side met
it first; that was not shown separately. Both sides have the new setting.

After it, the baseline held 11,300 and the guarded side 9,500, against 8,500 and 4,200 to 5,100 at the start. That moved the point of
measurement to 6,800 a second. There the CPU ratio was 1.08. The tax could not be resolved: the baseline's three runs differed by 1.35,
so the ratio of medians was 0.93 and that of the best runs 1.18. Three runs of 16 s are too few on a shared host.

## Taking turns

Whole runs, one after the other, could not resolve the tax: most of each was warm-up, and the host changed between them. So
`bench-turns` (dd647fd) keeps both clusters up and moves the load between them every 6.5 s. In its first run the CPU ratio had an error of
0.009 and the p99 ratio one of 0.11, nearly all of it from the first turn.

It has a price. The guarded cluster at rest took 0.8 cores during the baseline's turns, and the baseline 0.3 during the guarded ones.
Freezing the resting side would have ended its leases and its consumers' sessions. So the bias stays, in the mesh's favour, and is reported.

Two baselines side by side then showed a noise that no turn-taking removes: their emits differed by a sixth for the whole run, and
their brokers' CPU by as much. Kafka starts each topic's leaders at a random broker, which I took for the cause. The stand-in now deals them out in
order. That was not the cause, or not all of it: in the final runs one baseline of five still had emits of 39 ms against 26 to 30, with a fifth
less CPU in its brokers, from its first turn to its last. So the tax is resolved to about 12% within a run, and worse between runs.

## Where the wait builds up

The suspects were the wardens' syncs, their effect on the brokers' disk, thread hops in the adapters, tightenings and the JIT. I timed
each kind of step, and read every thread's `schedstat` at the edges of turns. At 6,800 a second, at dd647fd:

| | Baseline | Guarded |
| --- | --- | --- |
| An emit, p50, ms | 29.8 | 29.9 |
| A call from its sending to its handler, p50 and p99, ms | 0.84, 5.1 | 1.15, 8.4 |
| Cores in use | 20.9 | 22.8 |
| Threads that wait for a core, on average | 20 | 29 |
| The same at 10,800 a second | 40 | 52 |

- **It is the wait for a core.** Emits are equal, so the audit does not slow the brokers' disk. Workers and event loops wake less often on
  the guarded side, so the adapters add no hop. With the first change rehearsed, turns with a tightening were no slower than the others.
- **The machine is full at 24 of its 32 cores.** With 50 threads waiting, and requests being refused, the kernel still left a fifth to a
  quarter of the cores idle. I did not find out why. "60% of capacity" is therefore about 90% of the CPU that can be had.
- **CPU hardly follows the rate.** The baseline took 22.0 cores at 9,200 a second and 23.0 at 12,400, because threads that wait longer find
  more to do when they wake. So the last 2 cores are worth some 2,000 requests a second, and 8% more CPU costs far more than 8% of the capacity.
  That was the puzzle of the second sitting.

The audit was the largest part of those 2 cores, with the rest of the control plane: 0.9, for a few hundred batches a second, nearly all of one record.
Its profile is the flat one of [audit-connections.md](audit-connections.md). Writing to two wardens and keeping the third as a hedge would save about 1% of
all CPU. I did not build it, because records would stay on two disks until repair, which is less durability than today's.

The stand-in woke 14 workers and 8 event loops a request. A work-stealing pool and two event loops, on one of two baselines in turns on the
storm's workload, took 4% off the services' CPU and 17 to 20% off a hop's median, and nearly halved its p99. Both sides have them now.

When the JDBC guard began to send a batch as one statement, the baseline got the driver's `reWriteBatchedInserts`, so that a gain which
has nothing to do with enforcement does not count for the mesh.

## The first change of policy

JFR's deoptimization events named the places: the version tests in `Target`, `Topic`, `Footprint`, `WritePlan` and `Takeovers`, and a lazy field in
`Policy`. The JIT had never seen them miss, had left that branch out, and threw away every large method that had inlined one.

I had rejected expiring six caches at each renewal. But a branch's profile belongs to its bytecode, not to the object. Once the caches share
one method, `PerVersion.under`, it is enough that one of them misses: one look-up for each renewal. One run each of `many-labels.json` on ten cores, busy:

| | Before | After |
| --- | --- | --- |
| Compiled methods thrown away in the 3 s around the change; in the 3 s before | 100; 7 | 55; 8 |
| Of those, at the places above | 49 or more | 0 |
| p99 of that second and the next, ms; of the second before | 264, 130; 75 | 154, 52; 67 |

What is left is mostly library methods that installing a change uses in a new way. The warm-up no longer rehearses changes, so the figures
include what is left. It is not nothing: in the final runs, the turn with the first tightening had a p99 of 181 to 235 ms, against about 140.

## Many labels and the storm

With many labels, 5% of the services' CPU was the stand-in turning each label into names for the checker, behind a cache that always
missed. Only the guarded side did that. It now goes by ids. I expected the rest of the old CPU ratio of 1.23 to be fixed costs spread over
too few requests, and was wrong: at four times the rate it is 1.21. The services add 380 µs a request, and I have no profile of them after the change.

In the storm, the audit's messages took a quarter of the profile of services and control nodes, and the checks next to nothing. With 10 ms syncs the
batches are larger and fewer, and the requests that meet no block were as quick as before the storm. Pacing the batches on quick disks might do
the same, but the storm's other request waits for four blocks in a row, and would pay for it. It was not tried. On 32 cores the storm met its goal
without it, apart from its first second.

## What is left

The final figures are a tax of 1.17, a CPU ratio of 1.08 and a capacity of 0.83, much as before. The work of the third sitting found the cause and did not
remove it, and I have not shown that it is physical. What could still help: fewer audit messages, a warm-up of many minutes, and a kernel that uses all its cores.

The profile is flat. In the services of a cut-down evening peak, the mesh's own code took 9% of the samples: the JDBC guard 2.3,
the enforcer 2.1, gRPC 1.7, labels 1.3, exits 0.9, the lease clock and protocol 0.8, Kafka 0.4. No class reached 1%. A call costs
hundreds of microseconds here against 13 in a tight loop, with or without the mesh, presumably because each thread wakes with cold
caches; this machine has no counters to confirm it. So the cost follows the amount of code touched, and a faster check would not move it.

Considered and not built:

- One clock in place of two would save about 25 ns of a check. Reading only the wall clock, and trusting the last verdict while it
  shows the same millisecond, fails if the clock is stepped back during a pause. A promise is worth more.
- Interning decoded labels, and remembering `Enforcer.label`: about 0.3% of the CPU each, by the profile.

## Mistakes in measuring

- The first ramps began at 2,000 a second, above the capacity that they were meant to find.
- One pair of the final runs fell in minutes when the host withheld about 300 CPU seconds a run. The baseline then refused
  more requests than the guarded side. It is reported, and not used for the ratios.
- The other three workloads got 20 s of warm-up on 14 cores. Their large ratios are real for cold JVMs and say little about
  warm ones.
- In the second sitting, ten cores were too few for fifty JVMs: at 900 a second they were saturated, and huge pages showed no clear gain there.
- The last timing against `first-version` had time for only 20 s of warm-up. It shows a fifth more CPU while cold, and nothing about warm JVMs.
- The docs said that the main job had 12 brokers. On one machine it has always had three.
- One run of the third sitting timed the wrong commit, since a rebase had stopped at a conflict. It counts as a second sample of the code before my changes:
  a tax of 1.15 ± 0.11 and a CPU ratio of 1.06, where the first had 1.13 ± 0.11 and 1.09.

## Against the release 87e1fe6a

f435d218 has many fixes, the [heap's barriers](heap-barriers.md), and [no stack walk](call-sites.md) on a request's path. Dropping the walks should have saved
CPU and shortened the p99. Taken together, **the CPU is unchanged and the p99 is worse.**

```
pmesh bench-turns workloads/evening-peak.json --rate 6000 --turns 5 --warmup 75
```

The two commits ran in turn, in the order of the columns, on one idle virtual machine with 32 AMD EPYC cores, 128 GiB and OpenJDK 17.0.15. Six runs had to fit in
half an hour, so the warm-up is short and there is no peer. No run is left out.

| | Release 1 | f435d218 1 | Release 2 | f435d218 2 | Release 3 | f435d218 3 |
| --- | --- | --- | --- | --- | --- | --- |
| p99, ms: baseline; mesh | 50; 143 | 50; 251 | 219; infinite | 45; 266 | 47; 138 | 45; 203 |
| The tax | 2.8 ± 1.0 | 5.1 ± 4.0 | infinite | 5.9 ± 5.5 | 3.0 ± 1.5 | 4.5 ± 2.9 |
| p50, ms | 18.2; 29.6 | 18.2; 34.3 | 40.9; 89.0 | 17.1; 30.7 | 17.7; 32.6 | 17.2; 30.5 |
| CPU a request, µs | 2,531; 3,994 | 2,568; 3,936 | 2,525; 3,322 | 2,444; 3,923 | 2,549; 3,957 | 2,464; 3,961 |
| Its ratio | 1.58 ± 0.03 | 1.53 ± 0.07 | 1.32 ± 0.09 | 1.61 ± 0.04 | 1.55 ± 0.04 | 1.61 ± 0.03 |
| Added in services, µs | 911 | 789 | 414 | 878 | 882 | 886 |
| In PostgreSQL | 280 | 274 | 183 | 286 | 286 | 288 |
| In compilers | 163 | 204 | 155 | 194 | 145 | 196 |
| In control nodes | 89 | 95 | 93 | 91 | 89 | 93 |
| The mesh's requests not completed, of 150,000 | 0 | 0 | 12,107 | 60 | 0 | 23 |
| Its violations; needless blocks | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Its p99 in turn 1, ms | 161 | 212 | infinite | 127 | 72 | 145 |
| Turn 2, with the first tightening | 225 | 353 | infinite | 388 | 205 | 332 |
| Turn 3 | 68 | 120 | infinite | 109 | 88 | 106 |
| Turn 4, with the second | 81 | 195 | 139 | 238 | 119 | 151 |
| Turn 5, with the third | 87 | 121 | 165 | 122 | 97 | 238 |
| The tightenings, ms | 173; 59; 50 | 200; 215; 89 | 297; 86; 61 | 224; 94; 91 | 162; 62; 88 | 198; 138; 69 |
| Cores withheld by the host in the mesh's turns, % | 0.1 | 0.1 | 14.2 | 0.0 | 1.0 | 0.0 |
| The whole command, s | 249 | 270 | 236 | 275 | 232 | 277 |
| Its CPU, s | 5,117 | 5,373 | 4,527 | 5,359 | 4,808 | 5,421 |

- The release's second run says little about the code: the host withheld 14 to 20% of the cores. Its CPU is low partly because 8% of the requests were not completed.
  The points below use its other two runs.
- The mesh's p99 went from about 140 ms to between 203 and 266. One run's error is wider than that gap, but in each of turns 2 to 5 all three new runs are slower than both old ones.
  Turns with a tightening lost most.
- The services' CPU did not fall by more than it varies. My guess is that the barriers and the fixes cost what the walks did. No profile was taken, and the changes were not timed apart here.
- The compilers add about 45 µs more, so the new code may only be further from warm. A longer warm-up would tell, and was not tried.
- The whole command takes 20 to 45 s longer on the same schedule. That time lies before or after the load, and I did not find out where.
- Both sides of all six runs had steps that failed on deadlines. Those counts cover the whole run, and the baseline completed every measured request.
- The manual's 1.14 for the CPU and 1.55 for the tax, from e4d1f02 at 8,000 a second, were already untrue of the release.

## With one statement, pipelines and shadow fields

c989eea8 against 2fe04516, in turn on a quiet machine, with the command in [performance](../docs/performance.md#the-main-benchmark).

| Three runs each | c989eea8 | 2fe04516 |
| --- | --- | --- |
| Guarded p99, ms | failed; 398; 475 | 74; 66; 74 |
| The tax | failed; 8.3; 10.0 | 1.63; 1.45; 1.58 |
| Guarded CPU a request, µs | 3,733; 4,082; 4,070 | 3,555; 3,478; 3,561 |
| The baseline's | 2,912; 2,723; 2,696 | 2,560; 2,541; 2,611 |
| Guarded capacity | Under 8,000 | 10,000 |

The host withheld 6% of the cores in c989eea8's first run, and 4% of its requests failed. Its baseline [ran the barriers](visible-costs.md), which flatters its ratios.
It was worse than f435d218, whose tax was 5, and nobody had timed the fixes between them.

The parts were not timed apart on this job. [Shadow fields](agent-cost.md) halved the p99 of a smaller one by themselves. Attempts to time [the pipelined client](pipelined-sql.md) and [the emits](emits.md) alone ran past their own time limits.
