# The main job with consent

**The problem.** With `--consent`, [half of the main job's requests failed](real-computing.md#with-consent-it-collapses) at 6,000 a second, with over a third of the cores idle.

## The causes

| Cause | How it was found | Cure | What that gained by itself |
| --- | --- | --- | --- |
| Each member's label took one of the headers' numbers, and they ran out | The barriers' benchmark | [Members take none](members-in-headers.md) | The declared work, from 11 times its plain cost to 2 |
| [Each swipe left its pipe](bugs/marked-write-takes-pool.md) for a pool of four connections | A profile on a tenth of the fleet | A marked write stays piped, and commits by itself | Calls of the pool, from 361 in 20 s to none. A tenth at 20,000 a second completed 90.0% before and 100% after, with other changes |
| Each request left its labels in a skip list, which filled the old generation | Profiles and a histogram of the heap | [Only what outlives its request does](members-in-headers.md#what-failed) | From 1.5% of the services' CPU to none, and from 90,000 live entries in a gateway to 2,500 |
| A record's member was looked up three times for a write, and judged twice for a read | `RecordsOfMembers` | A write keeps its zone's subjects, and a screening stands until somebody chooses | The table below |
| A statement's member was found through streams | Profiles | Plain loops, and one screen kept for each reader | Planning was 2.2% of a tenth's services, and 1.4% with the screen kept. The loops showed no gain: 1.2% before and 1.3% after |

`policy.RecordsOfMembers consent` gives the enforcer's CPU for one record among 60 million members. These are three runs in turn beside other work.

| ns | Before | After | No consent, one run |
| --- | --- | --- | --- |
| A write | 1,572; 1,549; 1,547 | 461; 498; 481 | 196 |
| A read, in a batch of 500 | 1,267; 1,148; 1,068 | 847; 937; 895 | 109 |

That change's commit claims a fifth and a half, from runs under unlike loads. These are the figures. A read's rest is a miss of the cache for each purpose, and the batch's roster.

## Where the time goes

The evening peak was folded to nine services of one instance, with no purchases or warehouse, 60 million members and 15 million withdrawals. It ran at 800 a second on eight cores of a busy machine, after 45 s of warm-up.
That nearly fills them, and compilers are still at work. Each column is one run, under a profiler, so a p99 says little. The limit of the commonest request is nine round trips and 525 µs of computing.

| | No consent | Consent, with the first and fourth cures | And the second | All cures |
| --- | --- | --- | --- | --- |
| Completed, % | 100 | 100 | 100 | 100 |
| A request, ms: typical; slowest 1% | 39; 265 | 40; 164 | 35; 346 | 24; 95 |
| An emit | 14; 63 | 11; 40 | 9; 63 | 9; 31 |
| A read | 1.5; 17 | 1.3; 10 | 1.2; 15 | 1.1; 8.7 |
| A write | 2.9; 26 | 3.2; 64 | 2.1; 113 | 2.0; 101 |
| A call, up to its handler | 2.7; 36 | 3.4; 24 | 2.8; 46 | 1.5; 12 |
| A young pause | 4.8; 30 | 7.3; 24 | 7.9; 38 | 6.4; 19 |
| A withdrawal's acknowledgement | | 212; 424 | 194; 472 | 183; 352 |
| CPU a request, µs | 8,546 | 8,055 | 7,724 | 7,926 |
| Computing; kernel; disk; idle, % | 70; 14; 1; 15 | 76; 11; 1; 11 | 57; 9; 1; 32 | 79; 11; 1; 9 |
| Cores running; waiting for a core | 6.6; 10.5 | 6.3; 11.0 | 6.0; 9.7 | 6.2; 8.7 |

The first column is of an earlier build, so the CPU shows only that consent's cost is smaller than what differs between such runs. The profiles tell more:

| % of the services' samples, without compilers | No consent | Consent, with the first and fourth cures | And the second | All cures |
| --- | --- | --- | --- | --- |
| SQL's pool, for single statements | 0 | 4.8 | 0 | 0 |
| The skip list | 0 | 1.2 | 1.5 | 0 |
| Collectors | 1.3 | 2.3 | 2.4 | 1.6 |
| The lease's thread, which installs the editions | 1.0 | 1.9 | 2.0 | 1.9 |
| Planning statements | 0.1 | 1.8 | 1.2 | 1.3 |
| Checking records | 0.6 | 1.2 | 1.0 | 1.2 |

The control nodes' network threads ran 0.14 cores for 0.07. Slow requests were not traced one by one. The writes' p99 of 100 ms was not traced either.
**The run at 6,000 a second on 32 cores was not repeated for this page, and the folded run was not made before the first cure.**

## What grows with the fleet

- **An edition is no version.** Plans, destinations and the primary's lease go by the version, so a withdrawal asks neither the roots nor the registry. An enforcer gets its keys from two wardens, and answers both.
- **The import** of 15,005,812 withdrawals took 12 s in those runs, and 21 s on a busier host, on default heaps.
- **Each enforcer that joins** gets about 15 MB, in pieces and no faster than it reads. That is 27 GB for 1,800.
- **Members now withdraw during the warm-up too.** A run used to meet its first edition at second 0, with that code cold everywhere. So runs with consent from before a8193675 had less traffic in their warm-up.

## Wrong guesses

- *Each edition is a new version to every SQL client.* It is not. I built a shared read for the question that a tightening does cause, and dropped it for a change that asks nothing.
- *SQL stays piped under consent.* My first profile showed the pool, and I took those calls for the batch writer's. On one machine a pool of four is enough, since a round trip is short. It took a tenth of the fleet to show.
- *A screening stands while the enforcer holds the same edition.* Checks go by new choices a moment before it holds their edition, and `MembersRecordsTest` failed. It now goes by the choices themselves.
- A run that completed 48% with the first cure, while the host withheld a tenth of the cores, is left out above. So are runs on shared cores, which failed at any rate.

## What stands in the way

What is left is spread thin: about 1% each for editions and planning, and less for records and collectors. An edition's code runs four times a second, which is too seldom for the optimizing compiler.
A process also gathers its first 16,384 members in the label of all that it has held, which took 0.6%.
The old generation still gains about 0.3 MB a second. That is probably the choices' replaced branches, at 1 KB for each key, and would mean a full collection every ten minutes or so.

## On 32 cores

The usual `bench-turns` command ran three times with `--consent` and three times without, in turn, on the code of 818d3d56. Only the end of each output was kept, so its tax and its counts of failures are lost. The CPU is the sum of its rows by kind of process.

| Run | Consent | Withheld by the host, % | The baseline's p99 in each turn, ms | Guarded | CPU a request, µs: baseline; guarded |
| --- | --- | --- | --- | --- | --- |
| 1 | Yes | 34 to 38 | Over 1% failed in one; 267 to 308 | Over 1% failed in each | 1,999; 2,724 |
| 2 | No | 29 to 30 | 152 to 339 | Over 1% failed in each | 2,441; 2,741 |
| 3 | Yes | 31 to 32 | 218 to 321 | Over 1% failed in each | 2,253; 2,820 |
| 4 | No | 0 | 43; 43; 41; 39; 40 | 99; 129; 70; 78; 78 | 2,553; 3,663 (1.44) |
| 5 | Yes | 0 | 47; 47; 46; 46; 45 | 110; 114; 236; 119; 82 | 2,626; 4,055 (1.54) |
| 6 | No | 0 | 45; 43; 42; 39; 40 | 65; 87; 60; 65; 64 | 2,471; 3,847 (1.56) |

In the one quiet run with consent, no turn failed 1% of its requests, so the collapse is gone. Its middle turn's p99 is 2.5 times the baseline's, against 1.9 and 1.5 without. So consent probably still costs some of the tail, and the tax without it has not clearly moved.
With a third of the cores withheld, the mesh does not fit where the baseline mostly does.
