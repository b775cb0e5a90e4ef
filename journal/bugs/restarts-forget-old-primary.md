# Sixteen restarts made the mark forget the old primary

Found by an independent tester (a model).

**How it showed.** After 16 restarts of the new primary, the old one took over again, and acknowledged writes vanished.

**Cause.** Replaced servers and past runs shared one list of 16.

**Fix.** They are bounded apart, servers at 500. A run needs no list: one of the marked server that started earlier and lacks the token counts as replaced.

**Cost.** A mark can grow to some 30 KB. Its format is the same, but a guard of release 0.1 still cuts the list to 16 when it takes over.

**Test.** `OldPrimaryTest.restartsOfTheNewPrimaryDoNotBringTheOldOneBack`. It failed with one list of 16.
