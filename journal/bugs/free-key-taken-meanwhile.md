# free-key-taken-meanwhile

**Found by** an independent tester (a model).

**How it shows.** A public insert takes a key that an uncommitted `INSERT ... SELECT` has left free, or does so on an older snapshot. Its row is public for good.

**Cause.** `pmesh.revive` looks for the tombstones of many free keys on the caller's snapshot, and a lookup that finds a row does not read them.

**Still open.** Nothing was tried. The tombstone could be committed first, over the spare connection, and an older snapshot made to fail with 40001.

**Test.** The expected failure `FreeKeysTest.freeKeyThatIsTakenBeforeTheCommitHasTheLabel`. None for the older snapshot.
