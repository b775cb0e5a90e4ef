# fleet-passed-over-records (closed)

**Found by** the checker, in [the whole fleet's run](../second-fleet.md) at 83146047: "tastes_other of match_signals_other-6 passed over 320 records, from offset 251439".

**What is known.** That consumer had just been given many batches in flight. Its batches were timing out, and it was stopped 10 million records behind. The checker took any unhandled record before the last handled one for lost, which holds only if batches end in order.
A batch that had failed or was still in flight, behind one that had ended, looks the same, and would have come again. **Which it was cannot be told,** since the group's committed offset was not recorded and the machines are gone.

**What changed.** A run now reads each group's commits after its consumers have stopped. An unhandled record before the commit is lost, also beyond the last handled one, where it used to count as backlog. One at or after the commit is backlog.
An independent tester (a model) wrote `BatchesInAnyOrderTest`, with 16 batches that end and fail in random order, a rebalance and a close. It finds no commit past an unfinished record, and fails when the rule for commits is broken. It has no fenced member, and no batch that outlasts a revocation's wait.

**Closed** by [the next fleet](../third-fleet.md#tightenings-choices-and-faults). The same consumers lagged by 2.3 million records and went back hundreds of times, and none of those that were judged had committed past a record. The first 320 stay unexplained.
