# status-before-enrol

**Found by** an independent tester (a model), who followed the upgrade's steps.

**How it showed.** `pmesh status` exited 1 over a missing column `alias` until the database was enrolled again.

**Cause.** It calls the database's own `pmesh.place`, which has that column only from format 3.

**Fix.** Without the column, the server's name is its alias, as those formats' marks have it.

**Test.** `EnrolledSampleTest.aDatabaseCanBeCheckedBeforeItsMigration`.
