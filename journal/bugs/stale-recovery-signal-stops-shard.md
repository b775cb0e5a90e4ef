# A signal file from an earlier restore stopped every copy

**Found by** an independent tester (a model), in the fix for [recovered-backup-gets-no-primary](recovered-backup-gets-no-primary.md). No release had it.

**Cause.** That fix refused any folder with `recovery.signal` and a setting of recovery. PostgreSQL leaves that file when `standby.signal` is there too, so a shard that had been restored with it had it on all three copies.

**Fix.** Only a folder that the keeper has not yet taken as its own is refused. In any other, the file is deleted.

**Test.** `RecoveredBackupTest.aSignalThatAnEarlierReleaseLeftStopsNoCopy`.
