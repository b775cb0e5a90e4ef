# The manual's figures, measured again

**Problem.** Most figures in the manual were of older code, or of one run on a busy machine. Each was measured again or taken out. [Performance](../docs/performance.md) has the ranges, and this page the runs.

## The parts, at ec6f335c

A virtual machine with 32 AMD EPYC cores ran nothing else, and its host withheld at most 0.2%. To fit the time, four benchmarks ran at once on eight cores each, and shared the disk and caches.
Those with 2,000 enforcers had 24 cores. `FailureBenchmark`, which mostly sleeps, shared its eight with the imports and the sidecar. Only the figures below were kept of each output.

| Benchmark, and the order of its figures | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `ComputeBenchmark`, mean/worst: public, labelled, labelled data, consent, one label | 1.58/6.12 1.86/7.93 1.91/8.64 1.91/8.77 1.03/1.21 | 1.51/4.75 1.73/6.00 1.76/5.83 1.74/6.39 1.01/1.17 | 1.74/4.61 1.72/5.54 1.72/4.92 1.82/7.40 .98/1.07 |
| [The six kinds](birth-stamps.md) that the design was tuned on, then their mean | 1.31 1.18 1.50 1.47 1.91 3.75; 1.70 | 1.31 1.20 1.53 1.34 1.83 4.03; 1.70 | 1.38 1.29 1.37 1.36 1.96 3.76; 1.70 |
| The prototype's seven others: buffer, collected, distance, encode, graph, text, tree; mean | .98 1.51 1.74 5.46 1.14 1.36 1.32; 1.62 | 1.10 1.49 1.78 6.03 1.10 1.33 1.27; 1.65 | 1.22 1.73 1.68 5.26 1.13 1.32 1.26; 1.66 |
| Spring's start, s: three plain; three guarded | 7.0 6.4 7.0; 17.4 18.8 18.5 | 6.5 6.1 7.0; 17.2 16.6 15.5 | 5.9 6.4 6.0; 17.2 15.9 16.5 |
| gRPC, guarded and to a plain caller: small; large | .87 .91; .75 .91 | .87 .89; .85 .96 | .91 .92; .84 .94 |
| HTTP: small, large | .87 .92 | .88 .94 | .86 .92 |
| OkHttp, Apache, Feign, calls a second, plain: small; large | 16852 19004 18444; 1592 1430 1502 | 17569 20494 18222; 1689 1610 1627 | 17384 18304 18160; 1450 1429 1607 |
| The same, guarded | 12229 14358 13999; 1269 1093 1183 | 12849 13565 15320; 1101 1110 1072 | 12322 13869 15197; 1161 1218 1216 |
| File: 1 and 8 threads | .49 .55 | .50 .49 | .49 .50 |
| Kafka: produce, empty by batch and record, JSON by batch and record: small; large | .79 .38 .28 .74 .51; .99 .89 .98 1.02 .91 | .71 .45 .31 .79 .57; .94 .87 .95 .99 .91 | .73 .39 .27 .72 .52; .95 .77 .90 .95 .96 |
| Redis strings: Jedis, its pipeline, Lettuce, asynchronous: small; large | .89 .70 .93 2.53; .91 .98 .80 .89 | .88 .73 .90 2.57; .89 .92 .81 .73 | .91 .70 .92 2.86; .87 .97 .84 .73 |
| Redis hashes | .70 .13 .63 .78; .61 .30 .48 .30 | .68 .13 .64 .73; .60 .31 .59 .32 | .63 .13 .63 .75; .57 .31 .49 .28 |
| S3, blocking and asynchronous: small; large | .93 .89; 1.00 .99 | .98 .98; .93 .94 | .98 1.01; .93 .99 |
| JDBC, ratio/plain server's µs/guarded server's: lookup, absent, update, upsert, insert | .85/92/106 .84/85/101 .89/205/313 .94/200/308 .90/204/312 | .87/87/100 .84/82/93 .86/211/322 .91/215/333 1.00/205/310 | .85/92/107 .84/83/96 .90/205/285 .71/200/322 .89/184/293 |
| Batches: updates, upserts, in a transaction | .86/964/1310 .84/856/995 .73/885/1235 | .78/876/1123 .89/840/1000 .80/966/1093 | .78/855/1023 .88/754/892 .79/894/1084 |
| Joins of 2, 20, 64 and 130, and a new one of 20 | .71/132/181 .72/1716/2207 .82/7536/8982 .75/16667/21467 .51/4968/7665 | .71/123/162 .75/1568/2075 .72/6109/7817 .74/17802/23188 .48/5136/8917 | .73/134/177 .73/1389/1749 .78/6903/8941 .74/16531/21781 .47/5412/9000 |
| Upsert and delete; a lookup after that | .61/375/1158 .80/90/112 | .72/406/930 .80/88/113 | .60/391/1221 .78/86/113 |
| `SqlClient`: lookup, insert, upsert | .83/34/42 .59/31/74 .56/47/108 | .74/32/42 .66/29/63 .56/40/89 | .74/29/40 .62/29/64 .63/48/96 |
| Bulk: aggregate, export, append, load, delete, and the first two under consent | 1.41 2.93 1.67 3.48 7.46 9.30 4.25 | 1.18 3.90 2.09 5.39 8.15 9.29 4.09 | 1.69 2.90 2.21 4.40 10.51 8.10 3.90 |
| Upserts a second: no consent, a zone for each entry, a batch for each member | 59230 48247 1303 | 50136 42607 1397 | 54133 40192 1301 |
| Lookups, ranges, totals, by value, whole: none withdrawn; 18 million | 4660 923 735 1098 7; 4617 729 795 862 7 | 4873 863 848 1379 9; 4492 863 694 995 7 | 4497 801 739 1164 8; 4874 905 892 1039 7 |
| TPC-H on PostgreSQL: best, median, worst | .53 1.13 1.78 | .73 1.22 2.19 | .83 1.21 1.79 |
| Check, in flight and clock, ns; the first two on 8 threads | 83 129 62; 94 131 | 89 117 64; 94 144 | 89 112 63; 96 128 |
| Join at once and one by one; a hop's median and p99, ns | 353 1016; 481 1432 | 416 882; 491 1452 | 274 911; 491 1022 |
| `lint`; `check`, the least and most of five, ms | 2905 3834; 1898 2128 | 3076 3804; 2117 2829 | 2649 2830; 1958 2468 |
| Thousands of audited blocks a second: no added sync, 10 ms | 1758 1583 | 1649 1594 | 1943 1659 |
| Sidecar, direct/through µs: HTTP in and out, gRPC in and out | | 343/770 311/1012 406/1017 392/1115 | 380/818 319/1062 404/1030 391/1066 |
| First apply; a tightening's median/p99/most, ms | 4187; 176/396/424 | 3623; 154/229/299 | 4163; 144/199/211 |
| With a tenth frozen, thrice; with a root and a warden killed | 4950 4844 4796; 4342 | 4675 4900 4994; 4617 | 4774 4839 4854; 4355 |
| `RestartBenchmark`, twice, ms | 7948 6829 | 8156 6795 | 8264 6993 |
| Withdrawals with 2,000 enforcers, median/p99 of three rounds, ms. No lease lapsed | 405/3436 355/563 329/719 | 408/1597 344/517 387/724 | 366/863 344/534 330/631 |
| The slowest with the leader's zone frozen | 4295 | 4075 | 4041 |
| `FailureBenchmark`, with no panels: three services' crashes; a node's crash and orderly stop; a service's freeze; the outage | | 4291 4242 4177; 3564 5372; 86689; 79754 | 4208 4189 4177; 4042 5185; 89426; 79489 |
| Import; restart, s: integers, UUIDs | | 18.0 57.0; 14.1 19.0 | 16.9 54.2; 13.8 17.9 |

- The six and seven kinds, and the imports, used an independent tester's drivers (a model's), which are not in the repository. Spring's start was timed around `AdoptionTest.start`, with both compilers on.
- Trino ran once, and the manual has all of it. It came out faster than stock, which a plug-in cannot be: the benchmark warms the two clusters unequally.
- The time ran out before the sidecar's Kafka and SQL cases and `audit.QuerySpeed` ended. The script's pattern missed `audit.RecordCost`'s line.
- Worse than the manual had said: `lint` (1.1 to 1.5 s before), the first apply (1.9 s), a hop's p99 (741 ns), the restart with 2,000 enforcers (4.9 to 6.3 s) and a large delete (5.8 to 7.9 times). The earlier runs had other code and mostly more cores, and the causes were not looked for.

## The main benchmark, at bf428e9f

Another such machine ran these one at a time, in the order peer 1, consent 1, peer 2, consent 2, peer 3, date-night, consent 3. No run was left out, all were sound, and no allowed request of a measured turn failed.
Cells are baseline/guarded/peer. Pauses are the later half of each service's young pauses, so peer 2's include its overload. Tightenings fall in the second, fourth and fifth turn.

| | Peer 1 | Peer 2 | Peer 3 | Consent 1 | Consent 2 | Consent 3 | Date-night |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 50.1/194/52.5 | 53.9/269/72.4 | 44.5/111/48.9 | 41.7/75.4 | 50/154 | 44.4/74.6 | 18.5/30.3 |
| p50, ms | 18/44.3/18.4 | 20/54.7/22.1 | 16.8/29.9/17.9 | 15.9/23.2 | 18.9/47.1 | 16.3/23.2 | 8.8/13.1 |
| CPU a request, µs | 2769/3668/2875 | 3457/4139/3483 | 2672/3825/2785 | 2458/4016 | 2908/4066 | 2496/4001 | 2785/4137 |
| Of it services | 1667/2181/1725 | 2182/2569/2197 | 1606/2355/1670 | 1489/2514 | 1782/2448 | 1520/2497 | 1606/2509 |
| Compilers | 103/409/143 | 111/374/126 | 94/355/129 | 70/320 | 79/381 | 65/314 | 43/171 |
| Brokers | 565/537/564 | 608/548/604 | 542/538/548 | 502/509 | 589/560 | 507/517 | 438/465 |
| Databases | 299/335/308 | 340/363/343 | 300/366/306 | 276/369 | 317/347 | 282/368 | 579/765 |
| Control nodes | 87 | 102 | 84 | 170 | 205 | 170 | 81 |
| Idle cores, % | 44/29/42 | 31/20/30 | 47/26/44 | 50/25 | 41/26 | 50/26 | 54/34 |
| Withheld, % | 1.5/1.5/.5 | .3/.3/.5 | .1/.3/.1 | 0/.1 | .3/.4 | 0/.1 | 0/0 |
| Each turn's p99: baseline | 50 46 56 45 46 | 57 61 51 45 45 | 47 48 43 44 42 | 45 42 40 40 41 | 50 52 52 49 46 | 46 44 46 45 41 | 19 18 19 19 18 |
| Guarded | 257 193 141 103 76 | 330 297 204 181 137 | 130 111 69 97 86 | 82 86 64 68 69 | 168 181 119 119 126 | 86 87 65 68 62 | 40 27 31 27 34 |
| Peer | 57 62 48 46 46 | 83 80 71 52 46 | 49 52 49 49 45 | | | | |
| Young pause, median ms | 1.75/2.97/1.84 | 3.93/5.86/3.97 | 1.7/2.91/1.79 | 1.6/3.27 | 2/4.19 | 1.68/3.32 | 1.43/2.49 |
| Its p99 | 9.7/49/11 | 60/76/67 | 4.7/30/4.9 | 3.9/17 | 5.7/22 | 3.9/16 | 2.7/5.4 |
| Tightenings, ms | 218 129 81 | 258 144 102 | 211 170 79 | 180 81 89 | 207 88 77 | 195 86 59 | 162 65 56 |

Peer 2 went on in steps. These are thousands completed a second, and a star marks a rate that held.

| Offered | 8 | 10 | 12 | 14 | 16 | 18 | 20 | 22 | 24 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 8.1* | 10.0* | 12.1 | 14.1 | 15.9 | 16.9 | 17.0 | 17.2 | 17.9 |
| Guarded | 8.1 | 9.2 | 9.8 | 10.1 | 9.5 | 9.7 | 9.6 | 9.8 | 9.0 |
| Peer | 8.1* | 10.0* | 12.1 | 14.1 | 14.5 | 14.6 | 16.4 | 15.2 | 14.1 |

**I expected the runs with the peer to repeat [the earlier 1.65 to 1.82](main-job-with-computing.md), and they gave 2.5 to 5.** Three sides share the warm-up's rate, so each gets two thirds of the requests that it would with two, and the guarded p99 falls from turn to turn.
The baseline's CPU a request also varied by 30% between like runs, with almost nothing withheld, so a quiet guest does not mean a quiet host. Neither cause was isolated.

To tell that from slower code, a third machine ran the same build with neither option. There was time for two runs, and they do repeat the earlier figures. No request failed.

| Baseline/guarded | p99; p50, ms | CPU, µs | Each guarded turn's p99 | Young pause: median; p99 | Idle; withheld, % | Tightenings, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Run 1 | 43.8/74.3; 16.6/22.6 | 2530/3872 | 66 90 69 72 76 | 1.69/2.8; 8.4/32 | 49/26; 0/.2 | 208 79 69 |
| Run 2 | 46.2/85.2; 17.3/26 | 2671/3920 | 77 95 77 94 83 | 1.8/3.05; 4.5/22 | 46/26; .1/.4 | 197 88 90 |

## The control plane and the audit, at bf428e9f

| Benchmark | Runs |
| --- | --- |
| Withdrawals with 2,000 enforcers, median/p99 of three rounds, ms. No lease lapsed | 391/627 368/643 402/737; 401/616 359/586 380/642; 421/784 368/594 350/598 |
| Their start, s. At ec6f335c it was 42, 32 and 27 | 32; 27; 30 |
| The slowest with a machine frozen; with the leader's zone, ms | 3188 3435; 4221 4123 |
| From an outage to the first lapse, s | 83 |
| `QuerySpeed`, the slowest of each kind, ms | 64 387 392 |
| `RecordCost --rate 400`, median/p99, ms | 1.89/5.20; 1.05/2.22. The script ended a third that ran beside the second and shared its log, so the manual has none |

The first round after a start had a p99 of 0.9 to 3.4 s at ec6f335c, and has 0.6 to 0.8 now. Warm medians went from 329 to 387 ms up to 350 to 402. The two builds ran on different machines, not in turn.

Not measured again, and so not in the manual: an erasure over many tables, a database's failover, TPC-DS, the brokers' send times, other policy engines, the checker, flow queries, a killed policy server and 20,000 enforcers.
