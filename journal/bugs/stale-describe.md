# After a migration, the engine's rows did not match their description

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** The first `INSERT ... RETURNING *` after `ADD COLUMN` described two columns and sent three. The client
failed, and the insert was committed.

**Cause.** A description used the cached plan and carried no stamp. Nor did the engine hold the execution to it.

**Fix.** A description checks the stamp, on its own connection. A write whose columns differ from those described fails
before its commit.

**Cost.** A round trip for each description.

**Test.** `AsPostgresTest.firstWriteAfterAMigrationHasTheColumnsThatWereDescribed`.
