# view-stall-through-spare

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** A migration waited for transaction A. Request B began with the first use of a view of that table, and A's next lookup stalled for 10 s.

**Cause.** B's transaction had not begun, so the view was printed on the one spare connection, which waited behind the migration. A needed that connection. See [migration-stall](migration-stall.md).

**Fix.** B prints the view on its own connection, outside its transaction.

**Cost.** One more round trip when a transaction begins with the first use of a table or a view.

**Test.** `SchemaChangeTest.anothersWaitForAViewDoesNotHoldUpTheTransactionThatAMigrationWaitsFor`.
