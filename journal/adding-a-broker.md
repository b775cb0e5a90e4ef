# Adding a broker under load

**The problem.** A Kafka cluster kept the brokers that it began with. Each node is a controller too, and checks its disk against peers whose addresses it got at its start.

Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| Brokers that are no controllers | The checks of old disks and the watch over peers read a node's own controller. Each would need a second form, and old nodes would still have to learn the address. |
| Kafka's dynamic quorum | It names a voter by its disk, so a node with an empty one could no longer just start. Stored clusters would need a migration. |
| **Restart the nodes in turn with a list that has one more** | Majorities of two such lists overlap, and all checks work for any number of nodes already. An orderly restart hands its partitions over first. |

Two steps at once would allow two controllers: two of three, and the other three of five. `Membership` stores the list's length, and a node whose list has changed waits until every peer says that its own is within one.

**The price.** Every broker votes, so this suits clusters of a few brokers. There is no way to remove one. `rebalance` evens out each topic by itself, so a topic with one partition never moves, and it limits only how many partitions are copied at once.

**Checked.** `AddedBrokerTest` grows three to four under a producer that checks each offset, and then kills an old node. The promise check's `--faults nodes --seed 4402 --seconds 170 --rate 200` found no violation in 268,000 transfers and 205 tightenings.
Apart from the crash of three brokers at its end, its sends never stood still for more than 0.8 s. That is one run, at a load of 140 to 190. It was not run under the main job.
