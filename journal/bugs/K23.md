# K23

**Found by** the authors of the guard, and reproduced by an independent tester (a model).

**How it showed.** A rollback that a faith chose ended in 08007, and the row was public for good. The same happened, with another error, if the `ROLLBACK`
or `COMMIT` itself found the connection broken.

**Cause.** The labels follow the rollback in a second transaction, which was tried on the same connection only.

**Fix.** `Arrears` goes on trying over the spare connection, also on a new primary, until it succeeds or the guard is closed. A rollback waits 10 s for that, and
throws 08006 if the rows have their labels and 08007 if not yet. If a migration has made the rows unfindable, their table takes the label.

That left a gap as long as the wait for the rows' locks, in which the process could end. So a rollback now first commits a *pledge* for each key, over the spare connection.
It is a tombstone under the key's hash less 1, since the transaction may hold the lock of the real one. Reads join both, a row that moves takes them along, and the
transaction that labels the rows deletes the pledges. A pledge waits for no row.

**What is left.** If the pledge cannot be written, the process has died or lost its database before anything of the decision was stored. A commit would have
stored nothing either, so the rows are the same whichever end was chosen.

**Behind a lock on the guard's own tables** that was not so. The pledge gave up after a second, where a commit went through, so a row that was missing and public told of a rollback. Waiting longer would not help, as the rollback has nowhere else to store anything.
So a commit whose label has risen now first tries the pledge's locks, on the spare connection, and fails with 55P03 where a pledge would. That costs it one round trip. The row can still lack the label, but is then the same whichever end was chosen.
The expected failure asked for the label. `IndirectLabelsTest.commitBehindALockThatStopsARollbacksPledgeLeavesTheSameRows` replaces it.

**Behind a migration.** For a table with purposes the pledge first reads the rows' labels, and gave up if a waiting migration kept it from that. It now pledges all the same, and
one table's lock no longer stops the pledges of others. A row that may not hold the label together with its own then reaches nobody until it is corrected.
The test is `rollbackBehindAMigrationLabelsItsRowsThoughItsGuardEnds`.

**Not taken.** One pending label for the table, which would block all its readers during each such rollback and label their copies for good. An earlier note here
said that any pending label only moves the gap. It moves it to before the decision, which is the point.

**Cost.** A rollback whose label rose takes two more short transactions for each table. Lookups in a table with tombstones probe the index once more. Guards of 0.1 miss pledges
in lookups of one key. A thread for each such transaction while the database is away. Each try may keep the spare connection for a second while it waits for a lock.

**A wrong guess.** The first test seemed to pass without the fix. It waited for a future outside any zone, and the agent carried that future's label into the next read.

**Test.** Three in `IndirectLabelsTest`, from `secretRollbackLabelsItsRowsThoughTheConnectionBreaks` on. All failed without the fix, the first two at their error's code.
None has a failover. For the pledges: `secretRollbackLabelsItsRowsThoughItsGuardEnds`, the former expected failure, and `keysHaveTheLabelOfARollbackThatStillWaitsForTheirRows`.
No test kills a process.
