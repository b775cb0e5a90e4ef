# migration-stall

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** A transaction had read a table, and an `ALTER TABLE` waited for it. Its first use of a view of that table stalled for 10 s and failed with 57014.

**Cause.** The guard looked the view up on its spare connection. Printing a view locks its tables, so that waited behind the migration, in a cycle that the server cannot see.

**Fix.** In an open transaction, views are printed on the caller's connection, which has the locks already. All else still comes from the spare one.
The finder's fix alone would have been wrong: an old snapshot can show a view's former rule, which all connections would then share. So a text counts only
if the spare connection sees the same version of the rule.

**Left.** A view that was replaced after a transaction's snapshot is still printed on the spare connection, and so is any on a standby.

**Cost.** One more round trip when an open transaction is the first to use a table or a view.

**Test.** `SchemaChangeTest.firstUseOfAViewDoesNotWaitForAMigrationThatWaitsForIt`, the former expected failure, and `oldSnapshotDoesNotBringBackAViewsFormerDefinition`.
