# free-keys-wait-for-operator

**Found by** an independent tester (a model), in the fix for [free-keys-wait-behind-vacuum](free-keys-wait-behind-vacuum.md).

**How it showed.** An operator's first insert into a table stays open, as in a long load. A service's `INSERT ... SELECT` under a new first value hangs for 10 s and fails with 57014.

**Cause.** For each new tombstone of many keys the guard rewrote the table's row in `pmesh.tables`, which the operator's trigger had locked. That row's version let a commit
skip its look at the tombstones while a vacuum was in the way.

**Fix.** The version and that shortcut are gone. Such a commit always reads the tombstones, or fails.

**Not taken.** Leaving the version as it is when the row is locked would let an older snapshot take a free key without its label. A sequence has no snapshots, so it cannot say what one has seen.

**Cost.** A commit that `VACUUM FULL pmesh.tombstones` waits for can fail with 40001 and has to run again. That is rarer than a load, and ends at once.

**Test.** `FreeKeysTest.insertDoesNotWaitForAnOperatorsOpenLoad`.
