# One observed insert was reported as several transfers and two flows

**Found by** an independent tester (a model).

**How it showed.** After one insert into a table that observes, `pmesh policy observed` gave four transfers, and a second finding from "no table".

**Cause.** The guard checks a write when it is sent, for its stored rows, and at the commit. The later checks counted nothing if allowed, but a transfer each if observed.
The check of the whole label named the statement's inputs as its source, even if it had none.

**Fix.** The later checks are audited, and count no transfer. A write with no inputs comes from its service.

**Test.** `UntracedTest.anInsertIntoATableThatObservesIsOneFlowAndOneTransfer`.
