# erasures-starve-queries

**Found by** the developers, by reading.

**How it showed.** If tombstones went between a query and its probe, the query ran again. With an erasure during each try, it ended with 40001.

**Cause.** In auto-commit mode no lock lasts from the query to its probe, so erasures did not wait for it.

**Fix.** The second try runs in a transaction, for which they do wait.

**Not covered.** An erasure cannot wait for a standby's readers, so those still just run again.

**Test.** `ErasuresMeanwhileTest.aQueryEndsThoughTombstonesGoBeforeEachOfItsProbes`.
