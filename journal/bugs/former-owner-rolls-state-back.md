# A former owner rolled keyed state back

**Found by.** An independent tester (a model), with a script on a real cluster. Two leads were the same bug: an owner that was cut
off counted 200 as 42, and its timer 50 as 10.

**How it showed.** An owner was paused in its handler. The new owner counted to 50 and committed. The old one woke and wrote its
count, so the next rebuild gave 4.

**Cause.** Without `transactions`, and outside a handler, state went through a plain producer that nothing fenced. A test even
required the late value to win.

**Fix.** Every write is now in a Kafka transaction, with three guards. A handler's writes are committed with its input's offset,
which the group takes only from the present owner. Writes outside a handler use one transactional id for the group and the
changelog partition. A state that is opened on a consumer's thread takes that id, and then has the coordinator confirm its
membership, by offsets in a transaction that it aborts. Last, a write learns its offset before it commits, and aborts if the log
has a committed record before that which its state has not seen. That is one comparison, unless there is a gap to read.

Designs that were dropped before any code:

| Design | Why not |
| --- | --- |
| An owner's epoch in each record | Compaction keeps the last record, which is the stale one, and the former owner is told of a success. |
| One id for the partition, taken at every opening | Opening a state to look at it would fence its owner. So would a former owner that wakes in `assigned`. The consumer's own transactions have another id, and stay unfenced. |
| Only the check of the log | A former owner's timer could still commit after the new owner had opened, and that one would read an old value and label until its first write. |

**Cost.** A call that writes state, and a `put` outside a handler, take a transaction. A test with 1,000 such puts made its class
take 48 to 92 s, against 22 s with 100, on one broker and an overloaded machine: roughly 30 to 75 ms a write. A changelog has a
marker after each transaction. Of two instances that write one partition outside any group, the second is refused until it opens
the state again.

**Test.** `StateOwnerTest.aFormerOwnerThatWakesInItsHandlerWritesNothing` and
`aFormerOwnersTimerIsRefusedOnceTheNewOwnerHasOpenedTheState`,
`KeyedStateTest.aWriteThatHasNotSeenAnotherWritersIsRefusedUntilTheStateIsOpenedAgain`,
`HandlerStateTest.aHandlerWhoseStateIsOutOfDateCountsFromTheNewValue`.
