# follower-still-suspended

**Found by** a full run of the tests on a crowded machine.

**How it showed.** Just after a resume had been confirmed, a read of the registry failed with "the roots restarted from a backup or from old disks".
The roots' logs show no second suspension.

**Cause.** A root judged by its own copy of the ledger whether it was suspended, and a follower had not applied the resume yet.

**Fix.** A root whose copy says so now makes a linearizable read before it refuses. Roots that are not suspended pay nothing.

**Test.** `WitnessedRootsTest.controlNodesThatAreAllRolledBackInPlaceAreSuspendedUntilAResume` failed on it once. No test forces the lag.
