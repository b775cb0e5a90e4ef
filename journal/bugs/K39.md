# Writes hung without the synchronous standby (mended for three copies)

Found by the developers (models), who listed it as known.

**How it showed.** With the standby down, frozen or being rebuilt, every write waited.

**Cause.** A commit needs the one standby.

**Fix.** Since 3a39c74 a new shard has three copies, and a commit needs either standby. Two servers from release 0.1 still hang until the statement's own timeout. Cancelling such waits by default was not done: it shows readers a commit that a failover may undo. Refusing writes once the guard knows that the standby is gone was weighed and not built: those that are under way would still hang.

**Cost.** A third server.

**Test.** `ThreeCopiesTest.labelsStayExactThroughFailoversAndTheOldPrimaryIsNeverRead` writes with a copy down. `RecoveryTest.aWriteWithNoTimeoutEndsThoughTheOnlyStandbyIsDown` shows what is open.
