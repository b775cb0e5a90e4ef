# free-keys-wait-behind-vacuum

**Found by** an independent tester (a model), in the fix for [free-key-taken-meanwhile](free-key-taken-meanwhile.md).

**How it showed.** `VACUUM FULL pmesh.tombstones` waits for a transaction that has inserted a row. Its commit hangs for 10 s and fails with 57014, and other tables' readers wait meanwhile.

**Cause.** The guard reads or writes the free keys' tombstones over its spare connection. That waits behind the vacuum, which waits for the caller, and PostgreSQL cannot see the cycle.
The labels of locks and of choices, high-water labels and floors are raised in the same way.

**Fix.** `Beside` waits in turns of 250 ms, and after each asks whether a command waits for the caller on one of the mesh's tables. If so, the transaction fails with 40001, as a conflict.
The check at a commit only reads, and has a way round. Whoever commits such tombstones ahead also rewrites the table's row in `pmesh.tables`. If the snapshot shows that row's present version, it has missed none.

**Not taken.** A plain lock timeout would also have failed transactions that wait for a vacuum which is already running, or for another guard.

**Cost.** Two round trips more for each such call beside a transaction. One more, with a brief lock on the table's row, for a new tombstone of many keys. The spare connection is handed out in order. None of this was measured.

**Test.** In `FreeKeysTest`: `anInsertCommitsThoughAVacuumWaitsForIt`, the former expected failure, `vacuumDoesNotLetAnOlderSnapshotTakeAFreeKey`, `statementThatMustPassAVacuumThatWaitsForItRunsAgain` and
`writeThatMustPassAVacuumOfTheTablesLabelsRunsAgain`.
