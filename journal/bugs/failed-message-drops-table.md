# The engine committed a `DROP TABLE` from a message that failed

**Found by** an independent tester (a model). psql sent a drop, a create and a bad insert in one message. PostgreSQL keeps all 1,000 rows. The engine gave the error, and left an empty table.

**Cause.** Definitions are only queued until the commit, and borrow no connection. `Transaction.fail` took a transaction with no connection for one that was over, so the end of the message committed them.

**Fix.** An error always fails the transaction. A commit that fails is followed by a rollback, so `fail` no longer has to guess whether one is open.
The finder suggested adding the definitions to that guess, which would have left the next kind of pending work to be found in the same way.

**Cost.** None.

**Test.** `AfterErrorsTest.tableOutlivesADropThatAnErrorFollows`, with seven kinds of error, in one message and in a pipeline. All failed before. The finder's case passes.
