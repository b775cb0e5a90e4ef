# detached-zones-chain-up

**Found by** an independent tester (a model).

**How it showed.** A task that handed in its own next round inside `Zones.detach` died of `StackOverflowError`.

**Cause.** Each round made a zone inside the last one's.

**Fix.** A zone that is detached already is used again.

**Its cost.** None.

**What is left.** Rounds that each begin inside a sub-zone or a declassifier still nest.

**Test.** `SameResultsTest`.
