# unenrol-cannot-be-rerun

**Found by** an independent tester (a model).

**How it showed.** An owner's unenrolment that had given up on a lock could be neither finished nor undone.

**Cause.** Repairing the schema dropped the event triggers, which were a superuser's.

**Fix.** It leaves those that it may not drop. They pass over its commands anyway.

**Cost.** None.

**Test.** `RowSecurityTest.commandsGiveUpOnALockAndGoOnWhenTheyAreRunAgain`.
