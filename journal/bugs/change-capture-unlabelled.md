# change-capture-unlabelled

**Found by** an independent tester (a model), who used the mesh as a data engineer would.

**How it showed.** Debezium, with a role that has `REPLICATION`, streamed faiths from the server's log and published them as public. Only the doctor said anything.

**Cause.** Row security does not bind logical decoding, and nothing in the policy stood for its readers.

**Fix.** The one place to stop it is the write. A write to a captured table is checked against the sink `replication:DATABASE.TABLE`, with the whole row's label, and fails if there is none.

The first fix was a check of its own before the write, and a second tester got past it four ways: by the decision to commit, a high-water label that another guard had raised, a tightening before the commit, and a row filter.
The sink's rows are now among the transaction's `Holdings`, which the commit checks again and fences as it does the table's.

**Not chosen.** To refuse every database that has such a role would stop those that use it for standbys and backups. To look at the slots in each statement would close the second's gap after a new one, at a cost to every write. An event trigger sees no slot.

**Cost.** None unless `wal_level` is `logical`. There, one query a second for each guard that writes, and writes to a captured table take the longer path and read its high-water label.

**Left.** That second, slots on standbys, operators' writes, and physical replication. No connector carries the rows' labels on.

**Test.** `ChangeCaptureTest`.
