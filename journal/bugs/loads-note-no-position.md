# Loads, and the labels that a rollback leaves, had no witness

**Found by** reading, with [unseen-rollbacks](unseen-rollbacks.md).

**How it showed.** An operator's declared write raises a row, and a snapshot from before it is put back. No token had followed the write, so that passed for a crash, and a truthful vouch about the crash served the old label.
A guard that labels rows after a rollback did so on a connection of its own, and remembered no position.

**Fix.** The end of a declaration records a token, as an erasure does. A guard's own transactions on labels go through `LastCommit.noting`.

**Cost.** A commit of the roots for each load. With three copies, one more round trip in each such transaction.

**Tests.** `RollbackRecoveryTest.aRollbackToBeforeAnOperatorsLoadIsFoundOutThoughAnOperatorVouches` and `WitnessedLabelsTest.labelsThatARollbackLeavesAreWitnessedToo`.

The second failed whenever it ran after `LastSecondTest` in one JVM. I took that for a race with the guard's 1.5 s. In fact its zone had `religion` before it read the row, so no label was owed.
The zone had it as it was entered, and its trail named "the result of another task". The test's thread had waited in no zone for Awaitility's tasks, which read the faith, and JUnit gives the next test the same thread.
So nothing passed between enforcers: a thread keeps what it has read whichever enforcer it asks for a zone, as it must. That is [label-sticks-to-process](label-sticks-to-process.md).
