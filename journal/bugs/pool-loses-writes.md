# A pooled connection rolled back every later borrower's writes

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** One borrower left a failed transaction that HikariCP had not seen. After that, five auto-commit inserts
each returned 1, and none was stored.

**Cause.** The pool's `setAutoCommit(true)` tried to commit, and threw. The pool skipped its other resets, kept the
connection, and believed it to be in auto-commit mode. Had the transaction not failed, that call would have committed
abandoned work.

**Fix.** Every call with which a pool may reset a connection first ends the loan, and so rolls back. If such a call throws
while the loan is ending, the connection is closed, and the error has class 08, on which pools discard it.

**Cost.** A look at the stack in each such call, while a transaction or a setting is in force.

**Test.** `PooledConnectionTest.workThatThePoolDidNotSeeIsUndoneAndTheNextBorrowersIsStored`.
