# A former owner that stayed in its group could write state

**Found by** an independent tester (a model), by reading.

**How it showed.** A member lost one of two partitions and did not close its state. Its timer's `put` succeeded, which fences the new owner's writer.

**Cause.** Before it takes a changelog's transactional id, a writer asks the group. The group checks that it is a member, and not what it holds.

**Fix.** A state notes the input partitions with its changelog's number that the consumer held when it was opened. While the consumer has none of them, the state does not take the id:
it catches up under an id of its own, and refuses writes outside a handler. It writes again if the partition comes back.

**Not taken.** Refusing a handler's writes too. A state that serves all partitions would then stop its consumer for good, and those writes commit only on the current state anyway.

**Cost.** None measured.

**Test.** `StateOwnerTest.aFormerOwnerThatStaysInTheGroupWritesOnlyWhatItStillHolds`, which failed under both protocols without the fix.
