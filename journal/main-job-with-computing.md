# The main job with real computing

**The problem.** At 6,000 requests a second, [over 1% of guarded requests failed](real-computing.md#where-the-time-goes-at-6000-a-second), with a fifth of the cores idle.

## Why they failed

Nearly all were refused at the door by `Admission`, because answers had become slow. Under the barriers the declared work took about three times as long, the busy services handed it to their workers, and loops and workers then waited for cores as long as they ran.
The longest failures came with the first tightening, which [threw that work's compiled code away](new-policy-no-new-branch.md).

The profiles are async-profiler's, of the evening peak folded to 11 services on ten cores. They ran beside other work, so trust their shares and not their sizes.

| Change | What it gained by itself |
| --- | --- |
| [Calls pass on their receivers' headers](routes.md), with the barriers' other changes of that commit | The declared work, from 1,200 µs a request to 740, against the baseline's 380. Folded, at 700 a second |
| JSON to memory asks for no zone | From 72 µs at 1,200 a second to under 10 at 700. Folded |
| A new policy takes no new branch | Not timed apart |
| [Short tasks stay on the loop](service-hand-offs.md#short-tasks-stay-on-the-loop) | A tenth of the loops' and workers' CPU in the baseline. It serves both sides |
| Services save their figures only if a run has faults | At most 20 µs of the baseline and 31 of the mesh, folded. That changes the measuring, and gains a user nothing |

## Before and after

`bench-turns workloads/evening-peak.json --rate 6000 --turns 5 --warmup 75 --drain 10` ran three times at each commit, in turn, on 32 cores that ran nothing else. The later commit also has changes to SQL, Kafka and the fence.

| Runs 1; 2; 3 | 661ad760 | 05795a15 |
| --- | --- | --- |
| Allowed requests that failed, of 150,170 | 2,087; 13,215; 2,111 | 0; 0; 0 |
| The tax | None | **1.77; 1.82; 1.65** |
| Guarded median, ms | 85; 160; 100 | 21; 25; 22 |
| The baseline's CPU a request, µs | 2,700; 2,855; 2,797 | 2,427; 2,550; 2,455 |
| Guarded | 4,247; 3,875; 4,252 | 3,833; 3,921; 3,883 |
| CPU ratio | 1.57; 1.36; 1.52 | **1.58; 1.54; 1.58** |

The host withheld 5 to 9% of the cores in the second run of 661ad760. **The ratio did not fall.** The baseline gained as well, and the earlier guarded side was flattered: it dropped requests, and an overloaded service batches more.

## Where the time goes

This is the third run of 05795a15. The limit for the CPU is [the estimate](whole-fleet.md) of about 950 µs.

| ms: typical; slowest 1% | Baseline | Guarded |
| --- | --- | --- |
| A request | 16; 43 | 22; 71 |
| A call, up to its handler | 0.5; 3.2 | 1.0; 8.0 |
| An emit | 9.1; 19 | 11; 24 |
| A read | 0.6; 3.2 | 0.7; 4.5 |
| A write | 1.2; 6.4 | 1.8; 8.3 |
| A typical young pause of a gateway; of a ranker | 2.4; 1.7 | 4.8; 2.9 |
| p99 of each turn. The second, fourth and fifth have a tightening | 46 44 42 42 42 | 66 76 63 91 63 |
| Idle cores, % | 51 | 26 |

| For one request: µs running; µs waiting for a core; wake-ups | Baseline | Guarded |
| --- | --- | --- |
| Services' event loops | 982; 296; 3.6 | 1,431; 243; 2.3 |
| Their workers | 1; 1; 0 | 238; 159; 0.8 |
| SQL's loops | 256; 286; 2.6 | 378; 268; 2.4 |
| Services' compilers | 54; 9 | 201; 47 |
| Producers | 150; 115; 0.9 | 192; 110; 0.7 |
| Consumers | 56; 24; 0.2 | 96; 26; 0.2 |
| The mesh's own threads: audit, leases, watchdog and SQL's pool | 3; 3 | 52; 63; 0.3 |
| Collectors | 11; 3 | 24; 6 |
| Brokers; PostgreSQL; control nodes, running | 503; 278; 0 | 518; 387; 88 |

Time on disk and in sending was not measured apart, and slow requests were not traced one by one. Calls wait at the busiest loops, which run at their limit of three quarters of a core only on the guarded side.

## What stands in the way

In the folded profile the services add 1,270 µs, without their compilers. The declared work is 360 of that, other barriers 120 or more, and the background threads about 150. No other method has over 30.

- **Work once for each stream or connection** was not built for gRPC. The client's guard, with its check and envelope, is about 15 µs of those 1,270. Replies to plain peers share a timer already.
- **The audit's threads** take 23 µs at full size, and the leases' 10.
- **Compilers** write twice the baseline's code in the measured seconds, over most packages, and a fifth of it for the second time. Quiet services are the last to finish.
- **A guarded side with no more barriers would still miss 1.15.** By these figures, compilers, PostgreSQL and control nodes alone add a sixth.

## What did not help

One run each at 30acae02, with options for the services of both sides.

| | The tax | Guarded p99, ms | Guarded collectors, µs |
| --- | --- | --- | --- |
| As they are | 1.83 | 81 | 26 |
| A young generation of 192 MB for 64 | 1.84 | 79 | 10 |
| That, and compilers at a niceness of 10 | 2.70 | 128 | 13 |

So pauses are not the p99. The third run's baseline took 18% more CPU than the second's, so its host was slower too.

[A later profile](adapters-in-the-tax.md) bounds what the adapters could give back, and looks at overload.
