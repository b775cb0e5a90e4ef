# snapshot-undoes-erasure

**Found by** an independent tester (a model).

**How it showed.** A snapshot from before an erasure was put back, and guards served her row.

**Cause.** No guard had written since, so the snapshot had the newest restore token and passed for a crash.

**Fix.** An erasure commits and records a token before it returns. Owing a sweep after every crash would also have worked, but closes tables that lost nothing.

**Cost.** One commit and one write to the control plane for each erasure and database.

**Test.** `RollbackRecoveryTest.aSnapshotFromBeforeAnErasureIsRefusedThoughNoGuardHasWrittenSince`.
