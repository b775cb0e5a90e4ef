# A catch-up between get and put lost an update

**Found by** an independent tester (a model), by reading.

**How it showed.** A timer read no count while another writer had stored 10. Its `put` of 1 was refused, and the same `put` then succeeded.

**Cause.** A write was checked against what the state had seen, and not against what its zone had read. A refusal makes the state catch up.

**Fix.** The state notes, for each zone that reads, how many records of other writers it had. If that has changed, the zone's writes are refused until it reads again.

**Cost.** A weak map entry for each zone that reads. A zone is refused also if the other writer changed only other keys. A value that is carried to another zone is not followed.

**Test.** `StateOwnerTest.aWriteThatRestsOnAReadFromBeforeACatchUpIsRefused`, which failed without the fix.
