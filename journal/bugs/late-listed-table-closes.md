# late-listed-table-closes

**Found by** an independent tester (a model), by reading.

**How it showed.** A table was put under `subjects` after an erasure. Any member's row that came past the guard then closed it to guards.

**Cause.** A guard could not tell that `pmesh.erased` had all earlier erasures, so it had every row taken for an erased member's.

**Fix.** The guard knows them all from its policy. The first to meet the table adds them to the list, and then names the column. The next erasure still repeats the earlier ones there.

**Its price.** That guard's first statement waits while it sends the keys, 10,000 at a time.

**What is left.** Rows that came past the guard before any guard or erasure had met the table under `subjects` were not looked up. They close it until one `erase --again`.

**Test.** `WithdrawnMembersTest.aTableListedAfterAnErasureIsClosedOnlyByHerRows`.
