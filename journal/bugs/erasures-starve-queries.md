# erasures-starve-queries

**Found by** the developers, by reading.

**How it showed.** If tombstones went between a query and its probe, the query ran again. With an erasure during each try, it ended with 40001.

**Cause.** In auto-commit mode no lock lasts from the query to its probe, so erasures did not wait for it.

**Fix.** The second try runs in a transaction, for which they do wait.

**On standbys.** An erasure cannot wait for their readers. A query there ran six times, and then lost its connection with 08006, as if the server had been replaced.
Its second try now has one snapshot for the query and its probe, from which no erasure can take a tombstone. `StandbyReadsTest.aQueryEndsThoughTombstonesGoDuringEachOfItsTries` failed without that.

**Not covered.** In the caller's own transaction under `READ COMMITTED`, a standby's query that erasures keep overlapping ends with 40001. `REPEATABLE READ` avoids that.

**Test.** `ErasuresMeanwhileTest.aQueryEndsThoughTombstonesGoBeforeEachOfItsProbes`.
