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
and all of a relayed batch for one withdrawal. The price: what code copies from one member into another's row follows the second. Owners approve each entry of `subjects` for that reason.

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
