# erasure-stops-standby

**Found by** an independent tester (a model).

**How it showed.** With a report open on a standby, one erasure stopped all reads there for 30 s, and ended the report.

**Cause.** The first fix of operator-delete-unlabels-read locked the table, so as to wait for readers on standbys too. Their replay waits for such a lock.

**Fix.** An erasure takes no lock, and watches the primary's readers in `pg_locks`. A range query on a standby reads `pmesh.last_removal` before and after, and runs again if that has changed.

**Cost.** Two more round trips for such a query. In a transaction under `READ COMMITTED`, one that an erasure overlaps gets 40001.

**Test.** `StandbyReadsTest.anErasureNeitherStopsTheStandbyNorUnlabelsAQueryThere`.
