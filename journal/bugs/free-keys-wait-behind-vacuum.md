# free-keys-wait-behind-vacuum

**Found by** an independent tester (a model), in the fix for [free-key-taken-meanwhile](free-key-taken-meanwhile.md). Open: no fix was tried. That fix stays, since it ended a leak.

**How it shows.** `VACUUM FULL pmesh.tombstones` waits for a transaction that has inserted a row. Its commit hangs for 10 s and fails with 57014, and other tables' readers wait meanwhile.

**Cause.** The guard reads or writes the free keys' tombstones over its spare connection. That waits behind the vacuum, which waits for the caller, and PostgreSQL cannot see the cycle.

**A possible fix.** A short lock timeout there, and 40001.

**Test.** `FreeKeysTest.anInsertCommitsThoughAVacuumWaitsForIt` is expected to fail.
