# Real computing in the stand-in

**The problem.** A service's `cpu_us` was a spin on its thread's clock. It read no field and filled no collection, so the heap's barriers never met it, and it took the same time however slow they were.
Every figure of the main job therefore left out what the agent costs a service's own code.

| Option | Outcome |
| --- | --- |
| Real work in a loop until the clock says so | Not built. Slower code would just do less of it. |
| Measure the machine at each start, and size the work by that | Not built. Under the agent it would size the work down, and on a shared host no two processes would agree. |
| **A fixed amount for each declared microsecond** | Chosen. A slower machine or compiler takes longer, as it would for a real service. |

`Ranking` makes a candidate for each 320 ns: an object with an array of 16 numbers and a list of three texts. It counts them by city in a hash map, scores them against shared weights and a shared map,
sorts them in pages of 64, and takes one in 16 to JSON and back with a shared Jackson mapper. It is woven like the rest of the stand-in, and is not under `heap_exempt`.

**It came in ae20ebad, and later speed is compared with that commit.** It still has the barriers of 98179f1a.

## What it takes

`RankingCost`, one run each on JDK 17 beside other work. These are medians of the thread's CPU time, in µs. Under the agent each call is a labelled request.

| Declared | 10 | 25 | 60 | 220 | 600 |
| --- | --- | --- | --- | --- | --- |
| No agent | 10 | 27 | 63 | 228 | 619 |
| With the barriers of 98179f1a | 185 | 484 | 1,151 | 4,248 | 11,580 |
| No agent, and only the quick compiler | 19 | 52 | 116 | 426 | 1,183 |
| Those barriers, and only the quick compiler | 587 | 1,529 | 3,530 | 12,978 | 35,532 |

So those barriers make it 18 times as slow, and 30 times on the quick compiler, which machines with under five cores use.

The first size was 250 ns a candidate, which is what the best rounds took. The median round took a third longer, and a run's cores are never that quiet, so the size follows the median.
In a service the caches are cold as well, so the declared time is if anything too low.

## The main job, before and after

`bench-turns workloads/evening-peak.json --rate 1500 --turns 3 --warmup 40 --drain 10` ran three times at each commit, in turn, on a quiet machine of 32 cores.
That is a quarter of the usual rate, with a short warm-up, so these figures compare only with each other.

| Runs 1; 2; 3 | 98179f1a: a spin | ae20ebad: real computing |
| --- | --- | --- |
| The baseline's CPU a request, µs | 5,740; 5,759; 5,584 | 5,781; 5,873; 5,728 |
| Guarded | 8,222; 8,273; 8,126 | 11,698; 12,314; 11,913 |
| CPU ratio | 1.43; 1.44; 1.46 | **2.02; 2.10; 2.08** |
| The baseline's p99, ms | 40; 38; 38 | 41; 40; 38 |
| Guarded p99 | 50; 50; 49 | **Over 1% failed, each time** |
| Guarded median | 19; 19; 19 | 59; 78; 55 |
| Guarded calls, over the baseline's | 0.995 in each | 0.74; 0.83; 0.78 |

- The baseline's CPU rose by 1 to 3%, so the work is about as large as the spin was.
- The guarded side made a fifth fewer calls, so its true ratio is worse than it shows.
- It failed with over 40% of the cores idle. A call's p99 until its handler rose from 4 ms to about 400. Presumably the work holds up an instance's one event loop, whose number is chosen by the declared time.

With those barriers, and a load of 60 to 230 on the machine, every workload's check passed but that of `faults.json`. It kept the promises, but its roots fell behind the timetable and gave no lease at the end, as they had [before](stand-in.md#every-workload-in-the-checks) under such a load.

## With the new barriers

The same command ran three times at ae20ebad and at 4ca2bc67, in turn. The latter also has the SQL planner, the adapters' interface and other changes, so this is not the barriers' gain alone.

| Runs 1; 2; 3, at 1,500 a second | ae20ebad | 4ca2bc67 |
| --- | --- | --- |
| CPU ratio | 2.00; 2.07; 2.30 | 1.69; 1.70; 1.68 |
| The tax | Over 1% failed, each time | 3.01; 1.61; 1.58 |
| Guarded median, ms (the baseline's is 14 to 18) | 55; 72; 55 | 25; 20; 20 |
| Guarded calls, over the baseline's | 0.71; 0.77; 0.87 | 0.995 in each |

The host made the first run of 4ca2bc67 wait most. At the usual 6,000 a second, where ae20ebad was not run, **4ca2bc67 still fails over 1% of its requests,** with a median of 87 to 95 ms against 16 and a CPU ratio of 1.54 to 1.56.
The spin's ratio at that rate was 1.36, so the added CPU went from about 980 µs a request to 1,480. Compilers take 9% of the guarded side's CPU, against 3%.

Why requests fail was not traced, and there is no table of where that time goes. The CPU alone is 25 of 32 cores, with the baseline's cluster at rest beside it, so the machine may simply be full. An instance's one event loop is the other suspect. Take that table first.

## Where the time goes at 6,000 a second

This is one run of that command at 661ad760, with five turns and a warm-up of 75 s. Two builds ran beside its last turn, which spoils the p99s. A second run is left out, as the host withheld a third of the cores.

| | Baseline | Guarded |
| --- | --- | --- |
| A request, ms: typical | 20 | 132 |
| p99 of the first four turns | 43; 62; 41; 85 | 351; failed; 390; failed |
| A call up to its handler: typical; p99 | 0.85; 14 | **12.8; 140** |
| An emit | 8.8; 32 | 18; 102 |
| A read | 0.6; 5.6 | 1.5; 24 |
| CPU of services; of their compilers, µs a request | 1,704; 96 | 2,302; **349** |
| Of brokers; databases; control nodes | 600; 270; 0 | 451; 263; 86 |
| Idle; withheld by the host, % | 33; 5 | 22; 2 |

The guarded side made 12% fewer calls, so its CPU is understated. **The machine was not full.** A fifth of it was idle while calls waited 15 times as long for their handlers, so they queue at single event loops.

[The next page](main-job-with-computing.md) has the cause, and the table since it was removed.

## With consent, it collapses

That command with `--consent` ran three times at each of two commits, in turn, on 32 quiet cores. Without consent, 05795a15 fails no request. The later commit adds independent testers' fixes, some of which hook more calls.

| Runs 1; 2; 3 | 05795a15 | 10c0d7eb |
| --- | --- | --- |
| Guarded median wait (the baseline's is 16 to 18 ms) | Failed; failed; 649 ms | Failed each time |
| Guarded calls, over the baseline's | 0.39; 0.37; 0.43 | 0.38; 0.35; 0.34 |
| Idle cores in the guarded turns, % | 36; 36; 36 | 39; 40; 40 |
| Compilers' share of its CPU, % | 10 | 10 to 11 |

About half of the requests fail or more, with over a third of the machine idle, so something waits or a few loops are full. It is not traced. The later commit gets about a tenth less done, which may be the cost of those fixes, and was not measured without consent.
Two suspects, from other measurements: the barriers on shared objects take up to 24 times as long under consent, and each of four editions a second is a new version to every SQL client.

[A later page](main-job-with-consent.md) has the causes and their cures.
