# free-keys-wait-behind-vacuum (partly open)

**Found by** an independent tester (a model), in the fix for [free-key-taken-meanwhile](free-key-taken-meanwhile.md).

**How it showed.** `VACUUM FULL pmesh.tombstones` waits for a transaction that has inserted a row. Its commit hangs for 10 s and fails with 57014, and other tables' readers wait meanwhile.

**Cause.** The guard reads or writes the free keys' tombstones over its spare connection. That waits behind the vacuum, which waits for the caller, and PostgreSQL cannot see the cycle.
The labels of locks and of choices, high-water labels and floors are raised in the same way.

**Fix.** `Beside` waits in turns of 250 ms, and after each asks whether a command waits for the caller on one of the mesh's tables. If so, the transaction fails with 40001, as a conflict.

**Still open.** The commit no longer hangs, but fails with 40001 and has to run again. A way round that was undone, since it caused [free-keys-wait-for-operator](free-keys-wait-for-operator.md).

**Not taken.** A plain lock timeout would also have failed transactions that wait for a vacuum which is already running, or for another guard.

**Cost.** Two round trips more for each such call beside a transaction. The spare connection is handed out in order. None of this was measured.

**Test.** In `FreeKeysTest`: `anInsertCommitsThoughAVacuumWaitsForIt`, which requires 40001 and a retry that works, and is expected to fail for a commit at the first try. Also `vacuumDoesNotLetAnOlderSnapshotTakeAFreeKey`, `statementThatMustPassAVacuumThatWaitsForItRunsAgain` and
`writeThatMustPassAVacuumOfTheTablesLabelsRunsAgain`.
