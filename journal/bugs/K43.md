# K43: with one node away, a second may wait for it

## A broker that has stopped waits for its heir

**Found by** an independent tester (a model), for [databases](heir-away.md).

**How it shows.** Broker B stops in good order, and names A as its [heir](../rejoining.md). A then fails. B starts beside C, and neither serves until A is back.

**Why the three cannot mend it.** Suppose that B may come back beside either peer. Then C cannot tell these apart:

1. A has crashed, and B returns with the disk that left.
2. A is cut off from C. B came back beside A, and they acknowledged records. B's disk went back to its stop, and B returns to C.

C and B have the same disks and the same messages in both. If they serve, the second case loses those records. So one peer alone must be the heir, and it is the wrong one if it fails next.
A database's standby escapes this, as its primary is in every commit anyway.

A fourth party can tell: the roots could hold an exact count of B's last stop. That was not built. Five brokers bear the loss of an heir, since three of the other four can answer.

**Test.** `HeirsTest.aBrokerWhoseHeirHasFailedWaitsForIt`, which is expected to fail.

## A primary that crashes while a standby is away waits for it

**Found by** the developers (models). A standby that crashes in that state [comes back](../rejoining.md), as does any copy that stops in good order, and a primary that only [hangs](disk-stall-ends-pair.md) is waited for.

**What is left.** The primary A crashes while C is away. B has run throughout, and A returns with a disk that the roots find current.

**Why B cannot admit it.** Take a second run. B is cut off for a moment, A and C commit once more, C fails, and A crashes and gets a snapshot from just before that commit and after its last count.
A and B hold the same bytes in both runs, and so do the roots. If they serve in the first, they lose a confirmed commit in the second, to a single old disk, which the promises allow.

That A had called C absent does not part the two. C's server can confirm commits while its keeper is silent, and the primary counts either standby.

**What could.** A primary could shut an absent standby out of its commits, and tell B once that is in force. Then B alone would have every commit. But `synchronous_standby_names` is fixed on the command line so that nothing can weaken it.
And a shard whose B then failed as C returned would need a second such change to commit again. That is a change of membership for each absence. It was not built, since the fault costs only time.

**Test.** `RulesTest.primaryThatCrashedWhileAStandbyIsAwayVotesWithTheOneThatStayed` is expected to fail. An operator who knows that no disk went back can [say so](../../docs/failover.md#when-a-copy-is-gone-for-good).
