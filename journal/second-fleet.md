# The whole fleet, with real computing

**The questions,** which one machine cannot answer, and which [a tenth hid](whole-fleet.md):

1. Do the cures for storms, slow shards and lagging consumers hold when 1,800 instances share 64 shards, and one machine in twelve is starved by its host?
2. Which rate holds now that services compute under the barriers, and what fills first above it?
3. What do a tightening and the deaths of a broker, a primary and a machine cost at that size?

**The answers.** The cures did not hold, no rate held, and every wait is longer than in [the first run](whole-fleet.md). The checker also reported 320 [lost records](bugs/fleet-passed-over-records.md), which may only have been unfinished.

This is one run of `fleet-steps.json` at 83146047, with a base rate of 200,000 and no consent, on the same 256 machines of 2,010 cores. It differs from the first in its code, in real computing for a spin, and in its hosts, which withheld more: 12 to 18% of the median database machine's time, against 4.
So it cannot say which change did harm. No baseline ran. Twelve instances on each of four machines were profiled for 45 s at 400,000.

## Where the time went

| Requests a second | 200,000 for 24 s | 300,000 for 24 s | 400,000 for 60 s | 200,000 again, 12 s | The limit |
| --- | --- | --- | --- | --- | --- |
| Completed; within 250 ms, % | 95.3; 77.9 | 93.4; 60.5 | **88.0; 48.9** | 99.2; 84.3 | |
| The first run's completed | 99.99 | | 97.3 | 99.99 | |
| Wait, ms: median; p99 | 125; failed | 179; failed | 258; failed | 117; 736 | |
| The commonest request | 227; 835 | 397; 954 | 539; 980 | 202; 632 | 20 |
| An emit | 35; 154 | 42; 165 | 52; 273 | 39; 202 | 5 |
| A read | 13; 1,396 | 19; 854 | 17; 606 | 9; 276 | 2 |
| A write | 24; **4,102** | 26; 4,350 | 30; 2,093 | 18; 566 | 5 |
| A call, up to its handler | 6; 74 | 14; 124 | 25; 205 | 4; 55 | 1 |
| An event to its sink, p99 in s | 65 | 78 | 110 | 62 | 0.5 |
| A collector's pause | 9; 71 | 14; 82 | 16; 108 | 7; 47 | |
| Reads by standbys, % | 6.4 | 5.8 | 4.5 | 3.0 | |
| CPU a request, µs | 4,456 | 3,222 | 2,537 | 4,178 | about 950 |

The limits are counted as before: round trips in a row at 2 ms, and the declared work.

| At 400,000, % of a machine's time: median; 90th percentile | Computing | Kernel | Disk | Withheld (the worst) | Idle |
| --- | --- | --- | --- | --- | --- |
| Services | 57; 64 | 18; 20 | 0; 0 | 8; 27 (55) | 15; 20 |
| Databases | 25; 32 | 28; 34 | 1; 2 | 12; 35 (55) | 28; 46 |
| Brokers | 13; 18 | 24; 28 | 2; 2 | 16; 30 (40) | 49; 57 |
| Control | 11; 13 | 19; 23 | 2; 3 | 8; 28 (33) | 59; 78 |

| Threads at 400,000, in cores | Running | Waiting for a core | The first run |
| --- | --- | --- | --- |
| Services' event loops | 356 | 624 | 358; 550 |
| Their workers | **99** | **387** | 27; 81 |
| PostgreSQL | 166 | 452 | 169; 458 |
| SQL's event loop | 87 | 255 | 98; 216 |
| Compilers | 59 | 118 | 54; 82 |
| Producers; consumers | 39; 35 | 106; 98 | 43; 24 running |
| Collectors | 32 | 55 | 16; 17 |
| The audit's thread | 10 | 59 | 24; 111 with the leases' and others |

Of the profiled services' CPU, the heap's barriers were **20%** and the rest of the mesh 6%. gRPC and Netty were 19%, `java.util` 15% and compilers 7%.

| Phase, s: half; 90%; the last | | The last was |
| --- | --- | --- |
| Loading tables | 40; 82; 295 | A warehouse shard: more work. It was 113 s late for the warm-up. |
| Starting services | 33; 41; 68 | Not traced |
| Judging | 36; 48; 64 | Not traced |

## Why the last ones were last

1. **About 14 shards could not keep up with their writes, even at 200,000.** Their median write took 0.1 to 2 s. They are neighbours, 10 to 13 and 38 to 46, since a table takes shards in a row and the ring puts three neighbours on each machine. Statements failed most on `tastes`, `beliefs` and `positions`.
   The two fullest machines lost only 2 to 5% to their hosts, so they had more work. The next three lost 42 to 55%. Only three primaries handed over.
2. **The consumers of `tastes` ended 19 million records behind,** and all others caught up. A batch that timed out sent its consumer back, with every batch after it, so that a late shard probably got the same rows again. That is inferred from the logs.
   I also suspected the keepers' new `commit_delay`, whose sleeper holds the log's lock while it waits for a core. That was probably wrong: with 100 writers, a standby and 12 busy loops on the primary's four cores, pgbench made 3,608, 3,937 and 3,523 commits a second without it, and 3,616, 3,223 and 3,612 with it, in turns.
3. **Backends are not level.** The slowest shard went from 317 to 488 within the minute at 400,000. The shards took 250 new connections a second at 200,000, and pools still timed out.
4. **Services' machines are full at 400,000.** Gateways refused more requests than ran out of time. The barriers' fifth is the largest part that the mesh can give back.
5. **Emits** are again half of the commonest request's wait at the least. Brokers stood aside at least 71 times.
6. **Guards flooded the registry** while the roots' leader did not commit: "too many registry calls at once". It cost few requests. Which calls they were is not traced. By the code, `Takeovers.poll` has each guarded process ask the roots twice at every new version.

## Tightenings and faults

27 tightenings took 480 ms at the median, against 667 and a goal of 250. The slowest took 6.5 s, probably when the leader did not commit. No delivery was forbidden, no label weaker and no block needless, in 944 million deliveries.

| Killed for 6 s, at 200,000 | Requests that failed in 14 s | Beyond the 1,400 a second that failed at rest |
| --- | --- | --- |
| A broker | 31,288 | About 12,000, over 4 s |
| A primary | 81,098 | About 60,000, over 10 s |
| A machine of services | 114,566 | About 95,000, until the run ended, with what was left of the primary's |

The goal of 2 s is missed for each, on a fleet that was not well before.

## The rehearsals

| | Core-hours | Showed |
| --- | --- | --- |
| 14 machines, and then 9 | 21 | A shard's load failed and ended its machine. It now goes on after a failover, and [a row's cost](bugs/loads-of-many-tables.md#each-row-read-every-tables-entry) no longer grows with the tables. |
| A tenth, at 254d19fe | 41 | No backlog and level backends, although hosts withheld 45% of its databases' time. 99.5% completed at 20,000, and 90.7% at 40,000. **It hid the lagging consumers again.** |
| The whole | 484 | Starting and copying took 121, and set-up with the warm-up 185. |

## What stands in the way

The hot tables' shards, first. One machine and a tenth both hide this, probably because there a shard has a tenth of the clients. The next study should be a few machines of databases at the fleet's own density: those 14 shards, their real writers, and one starved host.
On that, try in turn a consumer that repeats only the failed batch, and a table's shards dealt round the ring. Then the barriers, and the emit.
