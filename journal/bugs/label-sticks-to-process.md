# label-sticks-to-process

**Found by** an independent tester (a model), at 6093e788, under faults (seed 8101).

**How it showed.** From 139.6 s, all 16,517 later requests of one service to another carried the category c39.
Two rollbacks whose late label was c39 left no tombstone, and their keys read as public. The blocks gave the origin as "another request".

**Cause.** The load's own code, as its record and source show. The seed was not run again.

- At 139.1 s a Kafka transaction whose zone had exactly c39 failed with `InvalidTxnStateException`. If the abort fails too, the load drops its producer from an `AtomicReference`, inside that zone.
- Its loop reads that reference in no zone, so the thread keeps c39. That is right: whether a producer is made depends on the labelled request.
- The thread then draws an id from a counter that other threads read in no zone, and they share more. The first needless c39 is 0.5 s later.
- The two zones that rolled back thus had c39 before they wrote. No label rose, so no tombstone was due. The checker knew only the label that the load had asked for.

**The product's fault** was that the trail named no place. A label that is held in no zone now keeps its origins, and each zone that the thread enters gets them.

**Rejected.** To give a label that is read in no zone to the reading statement alone, as a variable's is, would stop the sticking. It drops the label in `if (shared.isQuaker()) { log(); enter(); send(); }`.

**Tests.** `NeedlessLabelsTest.soDoesABlockOfALabelThatItsThreadGainedInNoZone`, and JDBC's `DecisionTest.rollbackLeavesATombstoneExactlyIfTheLabelRoseAfterTheWrite`.

`OpenBugsTest.aThreadThatOnceReadInNoZone` is expected to fail.
