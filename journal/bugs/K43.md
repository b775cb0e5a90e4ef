# A broker that has stopped waits for its heir

**Found by** an independent tester (a model), for [databases](heir-away.md).

**How it shows.** Broker B stops in good order, and names A as its [heir](../rejoining.md). A then fails. B starts beside C, and neither serves until A is back.

## Why the three cannot mend it

Suppose that B may come back beside either peer. Then C cannot tell these apart:

1. A has crashed, and B returns with the disk that left.
2. A is cut off from C. B came back beside A, and they acknowledged records. B's disk went back to its stop, and B returns to C.

C and B have the same disks and the same messages in both. If they serve, the second case loses those records. So one peer alone must be the heir, and it is the wrong one if it fails next.
A database's standby escapes this, as its primary is in every commit anyway.

A fourth party can tell: the roots could hold an exact count of B's last stop. That was not built. Five brokers bear the loss of an heir, since three of the other four can answer.

**Test.** `HeirsTest.aBrokerWhoseHeirHasFailedWaitsForIt`, which is expected to fail.
