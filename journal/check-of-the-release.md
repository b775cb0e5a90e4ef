# The check after the last fixes

All runs shared one machine of 32 cores. They had the code of da42e860, which lacks only [one later fix](bugs/renewal-fails-stores-handshake.md). None was run again to make it pass.

## The promise check

Each run had `--seconds 300 --rate 2000 --reserves --consent`. The last two ran side by side.

| Seed | Load | Transfers | Faults | Tightenings | Worst unexcused stall | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 7103 | About 14 | 3,161,372 | 147 | 217 | 7.9 s | No violation |
| 9101 | About 55 | 2,760,866 | 138 | 122 | 17.2 s | No violation |
| 4821 | About 55 | 2,392,876 | 122 | 156 | 38.0 s | **Failed.** A renewal broke the step that loads a dump, and nine flows stalled on the empty database. That is the later fix. |

No run had a forbidden delivery, a weaker label, or a lost record or audit record.

## An independent record

An independent tester (a model) recorded what clients sent and got back, and judged that by its own rules. Each record also gets 85 planted violations, and all were caught.

| Seed | Besides other faults | Deliveries | Faults | Verdict |
| --- | --- | --- | --- | --- |
| 406 | A restore of the roots | 118,123 | 27 | No violation |
| 417 | A power cut of the site | 110,575 | 11 | No violation |
| 412 | A revocation | 116,404 | 29 | **Failed.** In the final read, the tester's pool timed out on one of 6,474 keys, so that row's label is unchecked. The others were right. |

The record does not check about half of the manual's promises, and these seeds leave out its drills.

## Upgrades

The same tester filled clusters under each release, followed the changelog, and compared every row, record, label and audit record with a model.

| From | How | Verdict |
| --- | --- | --- |
| 135fd41f | Node by node, while services wrote | Whole: 1,109 rows and 1,112 records. Its policy needed nothing in steps 1, 5 and 6. |
| 87e1fe6a | Stopped | Whole |
| 87e1fe6a | Node by node | **Failed.** One opening of keyed state timed out at Kafka's `describeConfigs`. That key later read right, and the case had passed at 58127e69. |
| d6bc6f4 | Both ways | Whole, once its changelog's retention was made unlimited |

**A mistake.** The records, the upgrades and the bugs' scripts overlapped, which took the load from 270 to over 600. Both timeouts fell in that span. That load caused them is likely, and not shown.

## The scripts of the 145 bugs of 135fd41f

At 58127e69, 132 found the system right as they were written, and eleven more once they took steps that the manual now demands. Those eleven still fail at 135fd41f.
Two stand: one-block-fails-batch, and under load store-faults-outruns-keepers. At da42e860 the same two stood, 92 were right, emptied-copy-not-counted missed its set-up under load, and 50 were not run.

## Tests that had failed now and then

| Test | Runs beside other work |
| --- | --- |
| `BrokerFailoverTest` | Passed ten times in a row, at loads of 120 to 200. |
| `StoreFaultsTest` | Passed four times at loads of 25 to 190. It failed at 240, when a restored shard had no read in its window. No label weakened. |
| `ShortRunTest` | Failed at a load of 160: a service's restart took 27 s, and two flows stalled for 21.3 s. |

All three passed in the full run of da42e860, with 5,984 tests.

## What the latest testers found

Six independent testers (models) had about 20 to 45 minutes each. Three tried 58127e69, and three the fixes after it. They found 22 bugs, of which seven came with those fixes. Their leads, reading and these runs gave 21 more.

| Rank | Testers' finds | Mended | Left, at least in part |
| --- | --- | --- | --- |
| 1 | 7 | 5 | cast-error-shows-own-columns, wrapped-order-and-phase-unlabelled |
| 2 | 8 | 7 | pooler-starves-guard |
| 3 | 7 | 6 | unlisted-state-keeps-erased |

Of 76 new ordinary leaks in Java, the agent caught 65. Five of the misses are mended. Most mends of the last three testers' finds had no further tester.
