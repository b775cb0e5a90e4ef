# A new group could pass over its first records

**Found by** an independent tester (a model), by reading.

**How it showed.** With `auto.offset.reset=latest`, a member that had handled nothing committed nothing. The partition's next member then begins at a later end.

**Cause.** Only a record that was done gave a partition an offset to commit. The same held for `by_duration`.

**Fix.** The first position counts as done as soon as Kafka's client has it, and is committed in that round. A member that dies within that round still leaves none.

**Cost.** One commit. While a new partition has no leader, each poll waits 0.2 s for it.

**Test.** `PositionTest.whereANewGroupBeganHoldsForItsNextMember`, under both protocols. Without the fix, it failed at the commit that never came.
