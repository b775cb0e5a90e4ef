# restore-forgets-peers-label

**Found by** an independent tester (a model).

**How it showed.** A version let a cache have religion, and the next took that back. After a restore from before both, the cache gave the faith back unlabelled.

**Cause.** A resume made up for lost marks by the backup's policy and the resumed one. The version between was in neither.

**Fix.** A resume calls the roll, and raises each peer's mark by the flows that the audit has counted since the backup (`LostSpan`).

**Not taken.** Giving every peer every category is the only fix that needs no audit. But each plain client of the query engine is such a peer, so after any restore none could read until an owner had called it emptied.

**Left.** Sends that the audit lacks too, as under [both-went-back](both-went-back.md).

**Cost.** A resume waits up to three seconds for the enforcers' counts, and needs two wardens of each cell or `--without-audit`.

**Test.** `LostSpanTest.aPeerKeepsWhatOnlyALostVersionLetItHave`.
