# The whole fleet at 400,000 requests a second

**The question.** [Three tenths](three-tenths.md) held their share once, narrowly. What gives way when all of Tidewell runs at its rate?

**The answer.** No step held, not even half of the goal, while a third of the cores stood idle. The promises held: none was broken in 985 million transfers, and no block was needless.
23 million events were still unread at the end, so the checker did not follow those.

## The run

It ran once, at 98179f1a with two changes off a request's path: shards shared machines (f12a4459 reverted), and the rows to load were found beforehand.
It had 1,800 instances, 60 million members, 8 queues, 25,000 tables and a tightening every 6 s. There was no consent, and a service's own work was still a spin on a clock, which barriers do not slow.

| Virtual machines | How many | Cores each |
| --- | --- | --- |
| Roots | 5 | 4 |
| Wardens | 9 | 6 |
| Brokers | 24 | 8 |
| Databases: 64 shards in a ring | 64 | 8 |
| Services | 154 | 8 |
| All | 256 | 2,010 in all |

A round trip took at least 2 ms, and crossed a tunnel that ran on the machines' own cores. The hosts withheld 9% of all cores. At any time about 22 machines lost over a quarter of theirs.

## Waits, beside their limits

Each step was measured for 24 s, and the last for 14. A pair is the median and the slowest 1%, in ms.

| Requests a second | 200,000 | 260,000 | 330,000 | 400,000 | 200,000 again | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| Completed, % | 99.99 | 99.7 | 99.1 | **97.3** | 99.99 | |
| Within 250 ms, % | 98.8 | 90.9 | 82.2 | **70.0** | 99.0 | |
| A request | 58; 269 | 77; 684 | 103; 1,053 | **146; failed** | 53; 251 | |
| The commonest request's median | 87 | 136 | 178 | **270** | 79 | 20 |
| An emit | 25; 82 | 30; 118 | 32; 213 | 41; 192 | 23; 81 | 5 |
| A read | 4; 79 | 7; 448 | 8; 686 | 12; 1,308 | 4; 80 | 2 |
| A write | 9; 211 | 11; 367 | 13; 626 | 16; 761 | 9; 214 | 5 |
| A call, until its handler starts | 1; 55 | 2; 64 | 4; 85 | 6; 94 | 1; 52 | 1 |
| An event's way to its sink, slowest 1%, s | 0.5 | **78** | **117** | **96** | 71 | 0.5 |
| CPU a request, µs | 3,927 | 3,223 | 2,730 | 2,337 | 3,793 | about 950 |

A wait's limit is the round trips that it needs one after another, at 2 ms each, plus its syncs and declared work. The commonest request needs nine.
The limit of the CPU is [the services' roofline](request-roofline.md), plus an estimate of 350 µs for the stores.

## What the machines did at 400,000

Each pair is the median machine and the 90th percentile, in % of its time.

| | Computing | In the kernel, mostly sending | Waiting for a disk | Withheld (and the worst) | Idle |
| --- | --- | --- | --- | --- | --- |
| Services | 45; 50 | 26; 28 | 0; 0 | 4; 21 (55) | 23; 29 |
| Databases | 28; 33 | 32; 35 | 1; 2 | 4; 20 (58) | 32; 55 |
| Brokers | 12; 17 | 24; 29 | 2; 2 | 10; 37 (45) | 50; 70 |
| Control nodes | 10; 11 | 19; 23 | 2; 2 | 8; 23 (31) | 62; 85 |

Of the 1,218 busy cores, 931 ran our processes. The tunnel and the kernel had the others.

| Threads, in cores | Running | Ready, with no core |
| --- | --- | --- |
| Services' event loops | 358 | **550** |
| Services' workers | 27 | 81 |
| PostgreSQL | 169 | **458** |
| The SQL client's event loop | 98 | 216 |
| Services' compilers, 200 s into the load | 54 | 82 |
| Producers | 43 | 76 |
| Consumers | 24 | 41 |
| Services' collectors | 16 | 17 |
| The mesh's other threads in services | 24 | 111 |
| Brokers; keepers; control nodes | 39; 12; 9 | |

## Phases

| Seconds from the phase's start | Half had finished | 90% | The last | Why it was last |
| --- | --- | --- | --- | --- |
| Loading the databases | 61 | 94 | 234 | More work: it held the warehouse |
| Starting the services | 78 | 84 | 93 | Not traced |
| Judging | 37 | 52 | 60 | Not traced |
| Merging the findings, on one machine | | | 115 | One core ran Roaring under the agent's barriers |

## Why the slowest were slowest

1. **Everybody shares the slow shards.** At 260,000, nine in ten machines of services had a p99 between 551 and 656 ms over their completed requests, whether or not their own host starved them.
   In each step that was examined, the longest queue was on the machine of databases that lost 60% to its host. Reads should then move to a standby, and nothing recorded whether they did.
2. **Connections came in storms.** From 260,000 on, three machines with `beliefs` rose from between 340 and 790 backends to between 1,000 and 1,200. They took up to 113 new connections a second, with as little as 3% withheld.
   The guess is that late statements reconnect or fall back to the JDBC pool. This run does not show it.
3. **Consumers that write never caught up.** Among them were `trust` and those of `taste_updater` or `notifier`. The guess is that a batch waits for its slowest shard, while a consumer has one batch at a time. That is not shown either.
4. **Threads waited for a core longer than they ran,** though a quarter of the cores were idle. A machine has 12 JVMs, each with about ten threads that wake often. What a host withholds counts as such waiting.
5. **Collections.** A service's young pause took 22 ms at the median, and the slowest 1% over 104.
6. **Emits** were over half of the commonest request's wait at 200,000. Brokers stood aside 75 times, counting the start, on 14 of their 24 machines.

## Tightenings and faults

The 29 tightenings took 667 ms at the median and 1,225 at most, against a goal of 250. A tenth of the fleet took 394 with the same 25,000 tables, so the policy's size seems to matter more than the fleet's.

| Killed for 6 s, at 200,000 a second | Requests lost |
| --- | --- |
| 18 instances | 446 |
| A broker | 439 |
| One primary of 64 | **32,271:** about 2,300 a second for 11 s, which is most of that shard's traffic |

## A tenth, beside its baseline

This had 220 cores: 3 control nodes, 3 brokers, 8 shards and 15 machines of services. Each side ran once, after the other, so the hosts' noise outweighs the tax.

| Requests a second | 20,000 | 26,000 | 33,000 | 40,000 | 20,000 again |
| --- | --- | --- | --- | --- | --- |
| Baseline: median; p99, ms | 37; 155 | 43; 145 | 51; 156 | 79; 410 | 48; 132 |
| Guarded | 111; 506 | 63; 216 | 79; 311 | 81; 404 | 37; 111 |
| CPU, guarded over baseline | 1.19 | 1.22 | 1.21 | 1.26 | 1.33 |

At 40,000 a young pause took 15 ms with the mesh and 3 without. **The baseline misses a p99 of 100 ms too,** so the stand-in, its clients and its stores need as much work as the guards.
The tenth showed neither the storms nor the backlog. It can rule a design out, but not in.

## What it cost

| Starting machines, and copying | Set-up | Warm-up | The 184 measured seconds | Judging and fetching | All |
| --- | --- | --- | --- | --- | --- |
| 133 | 115 | 61 | 103 | 100 | 515 core-hours |

A tenth costs about 35. A broker needs about 12 GB, and a machine of services returns 360 KB. After a warm-up of 110 s, the first step was still compiling.
