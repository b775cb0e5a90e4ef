# jdbc-pooled-time-zone

**Found by** an independent tester (a model).

**How it showed.** With a pool that keeps statements, the next borrower stored times in the last one's zone.

**Cause.** The zone was reset when a statement was made, and a kept one is only run.

**Fix.** It is reset before each execution and description. Two rollbacks could also bring the old zone back: after the next borrower set another zone in a
transaction, and after a call for metadata had begun one. So setting another zone resets first, and a reset inside a transaction is repeated until one outside lasts.

**Cost.** One round trip more when a borrower asks for another zone than the last.

**Test.** `PooledConnectionTest.timeZoneEndsWithTheLoanForAStatementThatThePoolKeeps`; all three cases failed without the fix.
