# The whole fleet, for two minutes at its full rate

**The questions,** which one machine cannot answer:

1. With [the storm of logins](bugs/logins-given-up.md) mended, how much completes at 400,000 a second for two minutes, with consent, and what do deaths cost at that rate?
2. Which rate holds once the services are warm?

A tenth rehearses first, and asks three smaller ones:

3. Is judging quick, now that it reads each doubted record once, and several partitions at a time?
4. On [the last fleet](third-fleet.md) about 11 threads of a machine waited for a core while it was 17% idle. Does the network's tunnel wait among them, or does a wake-up that takes a core from another thread cost more than it gains?
5. What is the tax there, with the sides in turns?

**The answers.** For two minutes at 400,000 a second, **94.0% of requests completed,** where the goal is 99.9%. **120,000 held** for its 20 s, with a p99 of 197 ms, and 200,000 did not. No shard was lost, every consumer caught up, and all 1.45 billion deliveries were judged, with no violation.

This is one run of `fleet-steps.json` with `--consent` at e981ea9e, on 256 machines of 2,010 cores. The least round trip was 4 ms, where the last fleet had 2, and the hosts withheld 9% of all cores. No baseline ran.

## Where the time went

| Requests a second, in this order | 200,000 for 12 s | 400,000 for 120 s | 200,000 for 20 s | 120,000 for 20 s | The limit |
| --- | --- | --- | --- | --- | --- |
| Completed; within 250 ms, % | 99.3; 94.9 | **94.0; 57.6** | 99.0; 90.1 | **100.0; 99.6** | |
| Refused; late | 907; 15,328 | 1,968,839; 918,023 | 24,148; 16,215 | 0; 8 | |
| Wait, ms: median; p99 | 75; 572 | 202; failed | 98; failed | 51; 197 | |
| The commonest request | 120; 509 | 386; 928 | 157; 628 | 75; 239 | 20 |
| An emit | 26; 122 | 44; 269 | 34; 166 | 22; 100 | 5 |
| A read | 6; 183 | 14; 446 | 8; 247 | 4; 29 | 2 |
| A write | 14; 2,931 | 27; 2,070 | 18; 1,305 | 8; 128 | 5 |
| A call, up to its handler | 3; 55 | 17; 129 | 3; 58 | 1; 49 | 1 |
| An event to its sink, p99 in s | 4.1 | 28 | 13 | 0.5 | 0.5 |
| A collector's pause | 10; 85 | 19; 119 | 11; 84 | 7; 46 | |
| CPU a request, µs | 4,383 | 2,578 | 4,205 | 5,566 | about 950 |

The limits are counted [as before](whole-fleet.md), for round trips of 2 ms. At 400,000 between 3.2 and 18.8% failed in each second, and 5.1% in the median one. The first ten seconds were the worst.

| At 400,000, % of a machine's time: median; 90th percentile | Computing | Kernel | Disk | Withheld (the worst) | Idle |
| --- | --- | --- | --- | --- | --- |
| Services | 59; 63 | 19; 20 | 0; 0 | 4; 21 (56) | 16; 21 |
| Databases | 26; 31 | 30; 34 | 1; 3 | 8; 17 (40) | 32; 56 |
| Brokers | 14; 17 | 26; 29 | 2; 2 | 10; 35 (50) | 50; 57 |
| Control | 12; 15 | 20; 24 | 2; 2 | 7; 15 (23) | 62; 69 |

| Threads at 400,000, in cores | Running | Waiting for a core |
| --- | --- | --- |
| Services' event loops | 400 | 671 |
| PostgreSQL | 167 | 378 |
| SQL's event loop | 94 | 262 |
| Services' workers | 73 | 274 |
| Compilers | 52 | 111 |
| Producers; consumers | 42; 43 | 106; 92 |
| The audit's thread; the lease's | 10; 9 | 59; 39 |
| Collectors | 13 | 23 |
| All | 1,021 | 2,293 |

| Phase, s: half; 90%; the last | | The last was |
| --- | --- | --- |
| Importing 15 million choices, and waiting for that | 48; 49; 49 | |
| Loading 130 million rows and 25,000 tables | 45; 80; 203 | A warehouse shard: more work. It was 4 s late for the warm-up. |
| Starting services | 36; 44; 58 | Not traced |
| Judging | 68; 233; 321 | Not traced. On the tenth, the slow ones read skipped records back. |

## Why the last ones were last

1. **The services' machines are full.** Two thirds of the failures are refusals by the gateways' admission, since the commonest request took 386 ms at the median. A call waited 17 ms to reach its handler, against 0.8 at 120,000.
   So I was wrong that the last fleet's lost shard explained three of its 4.4 points. A lost shard also takes work away. This run had longer round trips too, and the two causes cannot be told apart.
2. **Commits wait for standbys on crowded machines.** In the five slowest shards, 39 to 115 backends waited for a standby. Their writes had a p99 of 2.5 to 50 s. That is the likely cause of the failures at 200,000 too, where two shards took 2 to 3 s for the median write.
3. **The slowest shard's writers also waited for each other's rows,** with 44 backends at a time. The consumers of `tastes` were up to 52 s late. They had caught up by the step at 120,000.
4. **Hosts slowed brokers.** At least 16 of 24 stood aside at some time. The slowest queue's emit took 115 ms at the median, and the fleet's 44.

Clients opened at most seven connections a second to any of those shards, against 200 in the storm. The logs show that at least four primaries stood aside, two for their hosts and two for their disks.

## Tightenings, choices and faults

27 tightenings took 397 ms at the median and 962 at most, and the three at 120,000 took 191 to 247. The goal is 250. Withdrawals took 400 ms at the median, 1.8 s at the p99 and 3.9 s at most.
9.3 million deliveries were blocked for consent, and no block was needless.

| Killed for 6 s, at 400,000 | Failed in the next 14 s | Hosts withheld from services: median; 90th percentile |
| --- | --- | --- |
| Nothing, in the 6 s before | 6.9% | |
| A broker | 17.0% | 8; 36% |
| A primary | 12.3% | 5; 33% |
| A machine of services | 6.6% | |

**This does not say what a death costs.** The fleet was already refusing work, and had just climbed from 120,000, which had cost up to 19% the first time. The dead broker's queue was not among the three slowest, and the dead primary's shard was not either.
The goal of 2 s is not shown at this rate. [At 200,000](third-fleet.md#tightenings-choices-and-faults) failures lasted 1, 2 and 4 s.

## The tenths

Each had 29 machines of 220 cores, round trips of 2 ms, and consent.

**Priorities,** at ec6f335c with the new judge, and 36,000 a second. All our processes changed their setting every 10 s, four times each.

| | Median, ms | p99, ms | CPU a request, µs |
| --- | --- | --- | --- |
| As they are | 110; 83; 87; 87 | 699; 319; 334; 372 | 2,867 to 2,940 |
| `SCHED_BATCH` | 109; 90; 85; 93 | 403; 331; 308; 323 | 2,790 to 2,888 |
| Their sessions at a niceness of 15, to favour the tunnel | 127; 104; 150; 112 | Failed; 440; failed; 448 | 2,775 to 2,824 |
| Both | 117; 107; 108; 118 | 434; 412; 440; 419 | 2,702 to 2,746 |

My guess about the tunnel was wrong: favouring it made every wait longer. `SCHED_BATCH` saves 2% of the CPU, and its waits are within the noise. Neither is kept, and why threads wait beside idle cores is still not known.

**Judging** took 28 s at the median and 71 at most there, and 65 on the last tenths with less traffic. So the change has no gain of its own to show. Samples of the slowest judges were about a third each in reading records, in asking the audit, and in the rules. Judging several files at once is what is left.

**The tax,** at e981ea9e: `bench-turns workloads/studies/fleet-turns.json --rate 24000 --scale 0.1 --warmup 110 --turns 8 --consent`, once. Hosts withheld 14%.

| | Baseline | Guarded | Ratio |
| --- | --- | --- | --- |
| p99 of each turn, ms | 336, 232, 310, 240, 346, 300, 299, failed | 508, 476, 488, 506, failed, 368, failed, failed | 1.2 to 2.1 in the five where neither failed |
| Completed, % | 98.5 | 98.6 | |
| Median, ms | 98 | 119 | 1.22 |
| An emit's median | 48 | 48 | 0.99 |
| CPU a request, µs | 2,783 | 4,103 | 1.47 |
| Of it: services; compilers; control; databases | 1,742; 84; 0; 572 | 2,547; 394; 127; 670 | |

**The baseline misses a p99 of 100 ms as well,** by over twice, on those machines. Its emits were twice as slow as on the other tenth, which I did not trace.

## The cost

| | Core-hours |
| --- | --- |
| The tenth for priorities; for the tax | 40; 38 |
| One machine, to size the brokers' disks | 2 |
| The whole | **710:** 149 to start and copy, 195 to set up and warm up, 149 to run, and 217 to judge and fetch |

The goal is 350. The fullest broker wrote 21 GB, and had 2.8 GB left.

## What stands in the way

- **Of 400,000: the services' CPU.** Their machines fill at about 84% busy. The mesh adds 46% to a service, so the baseline would probably fit, though no whole baseline has run. [What it adds](what-the-tax-is-now.md) is spread thin: with no barriers and no extra compiling, 21% would be left.
- **Of 200,000: a commit needs a standby, and both share crowded machines.** Reads avoid a slow copy, and writes cannot.
- **Of a p99 of 100 ms at any rate: the emit.** At 120,000 its own p99 is 100 ms, and the commonest request makes two in a row. That needs [leaders that push](emits-on-a-network.md).
- **Of a tightening in 250 ms: probably the full machines.** It waits for the slowest of 1,800 enforcers, whose lease threads waited four times as long as they ran.
