# The whole fleet, with consent

**The questions,** which one machine cannot answer:

1. Do 1,800 instances with 15 million choices, and 100 more a second, work at all? No fleet has run with consent.
2. Do [the cures for hot shards](hot-shards.md) hold among all the other tables?
3. Which rate holds, and what fills first above it?

A tenth rehearses the scripts first.

**The answers.** Consent works at that size. The hot shards kept up at 200,000. **One was lost for 95 s to a storm of logins after a handover, and so no rate held.** While it was well, 200,000 a second completed 99.6 to 99.9%, with a p99 of 320 to 520 ms. At 400,000 the services' machines are nearly full.

This is one run of `fleet-steps.json` with `--consent` at ef853868, on the same 256 machines of 2,010 cores. Its hosts withheld about half as much as [the last time](second-fleet.md), so the two compare only roughly. No baseline ran.
One machine of 154 gave no share, so its requests are missing, and its deliveries were not judged. Twelve instances on each of four machines were profiled for 35 s at 400,000.

## Where the time went

| Requests a second | 200,000 for 24 s | 300,000 for 24 s | 400,000 for 38 s | 120,000 for 18 s | 200,000 again, 12 s | The limit |
| --- | --- | --- | --- | --- | --- | --- |
| Shard 51 | Lost at the end | Lost | Lost | Lost | Returning | |
| Completed; within 250 ms, % | 99.7; 95.7 | 95.8; 84.6 | **95.6; 70.6** | 97.1; 95.5 | 99.6; 97.9 | |
| The last run's, with no consent | 95.3; 77.9 | 93.4; 60.5 | 88.0; 48.9 | | 99.2; 84.3 | |
| Wait, ms: median; p99 | 78; 522 | 112; failed | 141; failed | 50; failed | 66; 379 | |
| The commonest request | 122; 522 | 192; 621 | 293; 786 | 72; 348 | 98; 420 | 20 |
| An emit | 28; 94 | 32; 132 | 35; 148 | 21; 74 | 25; 98 | 5 |
| A read | 7; 222 | 9; 3,256 | 11; 3,191 | 4; 4,620 | 5; 186 | 2 |
| A write | 15; 456 | 18; 7,295 | 21; 11,002 | 8; 8,798 | 12; 7,959 | 5 |
| A call, up to its handler | 3; 55 | 8; 91 | 13; 123 | 1; 48 | 2; 51 | 1 |
| An event to its sink, p99 in s | 1.5 | 100 | 98 | 77 | 61 | 0.5 |
| A collector's pause | 17; 100 | 26; 148 | 31; 154 | 18; 94 | 16; 138 | |
| CPU a request, µs | 4,327 | 3,191 | 2,528 | 5,923 | 4,165 | about 950 |

The limits are counted as before. At 120,000, 3.1% failed in each second until that shard returned. So it probably explains three of the 4.4 points at 400,000.

| At 400,000, % of a machine's time: median; 90th percentile | Computing | Kernel | Disk | Withheld (the worst) | Idle |
| --- | --- | --- | --- | --- | --- |
| Services | 58; 61 | 19; 21 | 0; 0 | 4; 20 (50) | 17; 21 |
| Databases | 25; 29 | 29; 34 | 1; 2 | 7; 20 (58) | 35; 57 |
| Brokers | 14; 18 | 27; 30 | 2; 2 | 6; 25 (55) | 50; 62 |
| Control | 13; 14 | 21; 25 | 2; 2 | 8; 13 (15) | 60; 73 |

| Threads at 400,000, in cores | Running | Waiting for a core | The last run |
| --- | --- | --- | --- |
| Services' event loops | 397 | 682 | 356; 624 |
| Their workers | 53 | 192 | 99; 387 |
| PostgreSQL | 152 | 329 | 166; 452 |
| SQL's event loop | 93 | 254 | 87; 255 |
| Compilers | 63 | 123 | 59; 118 |
| Producers; consumers | 45; 30 | 112; 69 | 39; 35 running |
| Collectors | 20 | 29 | 32; 55 |
| The audit's thread; the lease's | 12; 9 | 63; 35 | 10 running |

By the innermost frame that belongs to any of these, the profiled services spent 31% in gRPC and Netty, 17% each in the stand-in, the heap's barriers and the rest of the mesh, and 9% compiling. The last run's shares were counted another way.

| Phase, s: half; 90%; the last | | The last was |
| --- | --- | --- |
| Importing 15 million choices, and waiting for that | 40; 40; 41 | |
| Loading tables | 28; 51; 268 | A warehouse shard: more work. It was 67 s late for the warm-up. |
| Starting services | 33; 40; 62 | Not traced |
| Judging | 45; 152; **over 200** | More work: under consent it reads skipped records back from the queues, to settle doubts. |

## Why the last ones were last

1. **Shard 51 handed over at second 27,** as its host withheld 45%. It holds both `beliefs` and `tastes`, and so has about 340 clients. Its heir's machine had a primary already.
   From then on it took up to 200 new connections a second, and logged 3,124 handshakes that the client had given up. [The clients gave each login 2 s](bugs/logins-given-up.md). That is mended, and was checked on 36 machines.
2. **The consumers of `tastes` waited for that shard,** and ended 2.3 million records behind. All others caught up. While they were catching up, the backends of two shards did wait for each other's rows, so a writer's share of 8,000 rows does not rule that out.
3. **Services' threads wait for a core nearly twice as long as they run.** With 17% idle, a call takes 13 ms to reach its handler, and the commonest request has several in a row.
4. **Emits** are unchanged, at seven times their limit.
5. **Pauses are fewer and longer,** with a young generation of 192 MB for 64. Collectors took a third less, beside other changes.

## Tightenings, choices and faults

27 tightenings took 342 ms at the median and 1,028 at most, against 480 and 6,500. The goal is 250. Withdrawals took 381 ms at the median, 2.2 s at the p99 and 3.9 s at most, which is about what a fence waits for the killed machine.
No delivery was forbidden, no label weaker and no block needless, in 909 million deliveries. 5.7 million were blocked for consent.

| Killed for 6 s, at 200,000 | Requests that failed in 14 s | When | The last run |
| --- | --- | --- | --- |
| A broker | 2,672 | Nearly all in one second | 4 s |
| A primary | 2,640 | Nearly all in two | 10 s |
| A machine of services | 2,604 | 472 in its second, and 2,097 in three later ones, not traced | Over 14 s |

One death of each is little evidence, and the handover above shows what a worse one costs.

**The checker reported 7,116,044 lost records, and they are those of the missing share.** Exactly six partitions have a commit and no history: three of a `metrics_writer` and three of a `trainer`, each from offset 0. The five that the result names, and the sixth's commit of 511,873, add up to that very number.
So no other consumer committed past a record, also not those that lagged, which closes [the last run's doubt](bugs/fleet-passed-over-records.md). Those six partitions were not judged.

## The rehearsals, and the cost

| | Core-hours | Showed |
| --- | --- | --- |
| [Hot shards](hot-shards.md), three runs | 36 | |
| A tenth, at edb7f931 | 40 | Half of all swipes failed even at 20,000: [each left its pipe](main-job-with-consent.md). |
| A tenth, at 7dc1d400 | 37 | 20,000 held, with a p99 of 243 ms. 99.99% completed at 30,000, and 96.9% at 40,000. |
| The whole | **614** | Starting and copying took 150, set-up with the warm-up 193, the run 108, and judging with fetching 163. |
| The storm of logins, before and after | 42 | |

The goal is 350. The tenths' judging had taken 65 s, so I allowed 200. Then all machines waited for the slowest judge, which lost its brokers when the time was up. Its doubts should be settled with one read of each partition, or after the other machines are gone.

## What stands in the way

- **At 400,000, the services' CPU.** A third of it is the mesh's, and compilers still take 9% after three minutes.
- **At any rate, the emit and the pauses.** At 120,000 the commonest request already takes 72 ms at the median, so a p99 of 100 is out of reach without leaders that push.
- **A second primary does not fit on a machine of the ring** at the full rate. A starved primary then has nowhere good to go.
