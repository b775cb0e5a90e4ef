# Consent

## The problem

`opt_outs` bound one row. A member's other rows and her events still reached ads, and her one opt-out blocked every ordinary scan.
The goal was a withdrawal that holds everywhere once it is acknowledged, for 60 million members and 1,000 changes a second.
Only the chosen options below were built. The others were argued, and have no numbers.

## Where subjects travel

| Option | For | Against |
| --- | --- | --- |
| Beside the label | Labels stay few | A second thing for zones, futures, heap marks, caches, files and three wire formats to carry. Each place that forgot it would leak |
| **In the label** | All of those carry it with no change | Labels differ by member, so counts, records and stores must drop the subjects |

The choice that made the second safe: a label with a category and no subjects means *unknown members*, the top of the lattice. So every stored label, source and
high-water label from before is right as it is, and code that drops subjects causes a block, never a leak. The contract suite's new case passed for gRPC, HTTP, Kafka and the file sink before any of them knew of members.

The first idea for more than eight members was to fold them in the zone, which knows the choices. That is no join: a zone's later label would not cover its earlier one. So each
member comes with a *screening*, the purposes that she allowed when she was read, and a join intersects those. It costs one lookup for each purpose at each read, and 22 bytes in a label with two purposes.

A row or record belongs to the member that its column or key names, and to no other. The alternative, to keep the writer's members too, loses a member's own swipe when the person whom she looked at withdraws,
and all of a relayed batch for one withdrawal. The price: what code copies from one member into another's row follows the second. Owners approve each entry of `subjects` for that reason. That price was a leak, and [the choice was undone](others-data.md).

Reviews, diffs and replays judge plain labels. With consent they would have found that nothing may go to ads, and asked no owner. So only a policy *in force*, which has choices, judges consent.

## The fence

| Option | Against |
| --- | --- |
| A version for each batch | Versions are all kept, `replaces` would never match, and all that is compiled for a version would be thrown away four times a second |
| A second floor in grants | Every rule of the lease protocol twice, with reserves, witnesses and models |
| **One number for both: the edition** | Verdicts that are kept must compare editions. Four places did keep one |

An edition is max(the last + 1, the version). With no choices it is the version, so nothing stored or sent changes. A resume's version is the time of day, and so is past all lost editions.
A compiled destination is kept for a version, and points to a cell with the newest choices. That is the one mutable thing in a policy.

Two things had assumed rare changes. A reserve was renewed only for a holder with the very newest version, which one with a slow link would never have: now progress is enough.
And a delta applied only to its exact base, while two wardens skip different editions, which would have meant a whole download. A delta now replaces each leaf that was touched, so it fits any edition in between.

The simulation failed 5 of 300 seeds when it first had choices: after an abandoned restore, its roots compared a holder's edition with their version, and never outbid it. The real node was right, but the shared method invited the slip, and now takes the answer.

## Order and restores

A grant that a frozen root commits late must not undo a later withdrawal, and a restore must replay the audit in the log's order, although a record is written before its commit.
One rule does both: the client stamps a choice with the edition that it read first, and choices take effect in the order of their stamps. The roots remember the last 60,000, and refuse what is older.
To commit only over an unchanged edition would also do, but three busy roots would keep making each other write their records again.

## The sets

A Roaring bitmap copies 8 KB for each change if readers must see no change in place. The sets here are a two-level table of small leaves, each a bitmap or a sorted list, and a change copies 1 KB and one leaf.
With 2,048 branches of 32 leaves, 250 changes allocated 73 KB in place of 191, but took the same 30 to 100 µs, so that was dropped.
Leaves were first sent as they lie in memory: about 6 MB for 600,000 withdrawals. On an overloaded machine, 600 enforcers then took 92 s to start, and never caught up. As steps in LEB128 they take 1.3 MB.
Each thread that waited for a fence also held one of a root's, which a stall of 93 s would have turned into tens of thousands. Threads now take turns, in the client and at the root.

## Figures

Single runs on 12 cores of a busy machine. `policy.ConsentFootprint` has 60 million members and two purposes, and times the making of a random member's label together with its check:

| Ids | Have chosen for both | Memory | Label and check |
| --- | --- | --- | --- |
| Integers | 1% | 7.5 and 13.0 MB in two runs, with different collectors | 385 to 612 ns |
| Integers | 50% | 19.2 MB | 268 to 311 ns |
| Texts | 1% | 13.3 MB | 391 to 521 ns |
| Texts | 5% | 51.7 MB | 819 to 988 ns |

With the digest of the choices and padded ids, at a load of 44 on 32 cores, the same rows had 10.8, 19.2, 13.8 and 53.1 MB, and 803 to 1,055, 390 to 765, 746 to 1,102 and 988 to 1,158 ns.
These leave out the sorted list that a guard makes for scans, which takes 8 bytes for each member who is not treated by default.

So texts and UUIDs pass 64 MB at about 7 million choices. A filter would be smaller, but would block members who never withdrew.

`control.ConsentBenchmark --enforcers 300 --seconds 15` imports 600,000 withdrawals in 13 s, and then makes 1,000 a second, each a call of its own:

| Round | Acknowledged: median; p99 | Cores: roots; wardens; all enforcers |
| --- | --- | --- |
| 1, with cold compilers | 10.3; 13.2 s | 1.8; 1.6; 6.8 |
| 2 | 344; 568 ms | 1.5; 1.9; 3.4 |
| 3 | 283; 477 ms | 1.3; 1.6; 2.6 |

That is at most 2 ms of an enforcer for each edition, and still falling. Applying the changes is under 0.1 ms of it. A pace of 250 ms leaves most of the second for the fence; no other was tried.
Neither 1,800 enforcers nor the main job's share of CPU has been measured.

`workloads/consent.json` ran once at 150 requests a second, on a machine so loaded that 42% of them completed. 12,010 members withdrew from two purposes through eight faults. None of 10,106 deliveries
of a member's data came after her acknowledgement, and no event was lost. 643 blocks were for consent, and none of an aggregate, since its consumers leave her out first. Four blocks were needless, all after the database's restore.
The promise check with `--consent --faults restores` had 14,536 choices, 3,315 deliveries and 2,574 blocks, and no violation.
