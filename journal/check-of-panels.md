# The check of panels

An independent tester (a model) checked [panels](cosigned-reserves.md) and [choices that travel as keys](choices-at-full-size.md) at 3623af26, on real processes and by reading the code.
No forbidden flow was delivered in its records. It found two holes by reading, five ways to miss an acknowledgement within 6 s, and refusals during an import.

## Method

Each run had three control nodes and twelve enforcers, one to a JVM, on six declared machines in three zones. Cuts were made with nftables in a network namespace of the run's own.
An admin withdrew one more member 5 times a second, or up to 1,000 times, and forbade one more destination every 2 s. Four members withdrew and granted in turn.

Each enforcer sent 50 times a second to the first member and the first destination that it still took for allowed, so one stale edition shows at once. It also tried earlier ones, and a flow that is always allowed.
The judge compares times on the machine's one monotonic clock. It fails a flow that began after the acknowledgement which forbids it, and a block that nobody had asked for.

Flows end at the gate: no adapter, broker or database took part. The driver was a throwaway, and is not in the repository.

## The first runs

Up to five ran at once, beside builds, at 2 to 9 times as many runnable threads as cores. So their times are upper bounds.

| Seed | Faults | Attempts | Of those, forbidden by an acknowledged change | Tightenings | Withdrawals | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 71301 | 12: losses, cuts and freezes, restarted signers, an enforcer cut off with a quorum of its signers and with fewer | 600,195 | 42,822 | 189 | 2,780 | 0 |
| 71302 | 6: control planes killed during changes, two restores from a backup | 669,803 | 50,694 | 16 | 1,106 | 0 |
| 71303 | 5: cuts and outages, with new enforcers, at the high rate | 484,259 | 27,867 | 74 | 227,711 | 0 |
| 71304 | 5: losses that no will proves | 302,353 | 17,509 | 41 | 816 | 0 |
| 71305 | 8: cuts from the wardens only, the leader's zone, two zones | 279,489 | 20,318 | 70 | 969 | 0 |
| 71306, 71307 | 1 each: a loss during a deploy | 126,205 | 6,071 | 26 | 295 | 0 |
| 71308 | 3: zones cut off, at the high rate | 116,051 | 8,237 | 35 | 60,032 | 0 |

With all control nodes killed, allowed work went on for 86 s. With a zone frozen too, the rest went on for 81 to 88 s.
An enforcer that was cut off with three signers went on, and the fence waited for the healing. With fewer, it stopped within 4 s, and the fence took 4.4 s.

## What it found

| Find | How | Outcome |
| --- | --- | --- |
| A receipt named holders, but the roots judged each report. With two connections in one filing, a holder could get a reserve with no panel that the log lacked, and a fence would pass it. | Reading, and a unit test | Mended in 83146047 |
| An edition was handed over without the directory that says that a service observes, so an unlisted peer's label could be dropped | The same | Mended in 83146047 and ad0851c0 |
| A withdrawal in flight to a root of the lost zone waited for its deadline | 10.4 to 11.1 s, in three cuts | Mended in 91d77a53 |
| A deploy that stopped three signers made an enforcer go without a panel, and its loss then stalled all changes | In two of three tries with no wills, once for 95 s | Mended in e175c769 |
| A lost enforcer needs four clear signers for each edition until its reserve ends. So a zone's loss stalls if an instance of another was lost in the 90 s before. | 74 s | Open, and [in the manual](../docs/fence.md#panels) |
| Changes that do not block were acknowledged an edition a second, while a blocking one of the same client watched a later edition | 5.1 s, where the fence took 3.1 s | Reported |

The simulation has no violation in seeds 713,251 to 714,250, with 79 million steps. Of the 250 before them, 713,232 fails to recover in its 25 terms.
Its roots have no leader for 66 s, in which dead enforcers' reserves do not age, and the fence ends 4 terms late. The limit is shorter than the design's worst case, and was left as it is.

In 1,150 random histories, choices that a warden passed on led from an edition in between to the root's, in both encodings.

## After the fixes

These ran at 8b0d637a, with blocking changes on a client of their own. Seeds 71311 and 71316 had ten cores to themselves. The simulation has no violation there in seeds 715,001 to 716,000.

| Seed | Faults | Attempts | Of those, forbidden | Tightenings | Withdrawals | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 71311 | 6: cuts, a loss and an outage, at the high rate | 233,439 | 18,801 | 67 | 130,601 | 0 |
| 71312 | 4 losses during a deploy | 190,122 | 14,420 | 74 | 900 | 0 |
| 71313 | A restore from a backup while two zones' enforcers are cut off, up to the acknowledgements after it | 239,318 | 11,187 | 18 | 588 | 0 |
| 71314, 71316 | An import of 2 million UUIDs each | 165,717 | 9,854 | 33 | 510 | 0 |

To test the judge, roots were made to pass a reserve with three clear signers. It then reported 862 forbidden flows, all of the enforcer that was cut off with three signers.

| The slowest acknowledgement after | Seconds |
| --- | --- |
| A lost machine | 3.8 |
| A machine cut off from the wardens only | 4.1 |
| A loss during a deploy | 4.2 |
| A zone cut off, with a root that follows | 5.2 |
| A zone cut off, with the roots' leader | 7.0 and 7.9, which miss the aim. Of the changes during the cut, 8% and 15% took over 6 s. |

**An import costs allowed work.** With the control plane well, three of twelve enforcers refused it for 2.5 s, and on a crowded machine one did for 18 s.
The likely cause is that one which lags behind an edition of over 256 KB can use neither a grant nor a slice. That was not traced.

Not checked: more than one cell, five roots, links with delay, skewed clocks, an upgrade, erasures, and flows through adapters and stores.

## What went wrong in the check

- At first all declared machines shared one folder of wills, so neighbours proved each kill. That hid both long stalls. From seed 71304 on, each process has its own.
- The judge once read a running record before the enforcers' logs, and so missed a grant and reported a violation. On the whole record there is none.
- Seed 71302's last fault cut a root off from a cold start, which needs all three, and the run ended there. Nothing was acknowledged after its restores, since each next fault came within the 90 s that a restore's fence waits.
- After an outage at the high rate, some withdrawals of seed 71303 waited for over two minutes, through a second outage, while later ones passed. The roots had 256 MB and paused for seconds. The cause was not found.
