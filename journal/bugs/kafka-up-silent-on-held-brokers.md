# pmesh up did not say why brokers were held

**Found by** an independent tester (a model), with [kafka-first-election-held](kafka-first-election-held.md).

**How it showed.** Brokers waited for an operator, and `pmesh up` printed nothing while it waited five minutes for them.

**Cause.** Only the brokers' logs had the reason.

**Fix.** While it waits, `up` prints that line of each broker once, if the present process wrote it. It goes on waiting, since the operator may now delete the marks or start the other nodes.

**Cost.** A look at the end of each broker's log every 50 ms of a start.

**Test.** `HeldBrokersTest`, with stand-ins for the nodes. It failed without the fix.
