# A request failed because it had drawn an id just before a change of schema

**Found by** `AdoptionTest`, which failed once in CI with one status 500 among some hundreds of requests.

**How it showed.** The test kept no log of the application, so the cause was not in the report. With six callers, 10 ms apart, and the tables closed and opened ten times, two requests failed.
Both had `40001` at the first insert of their transaction. Thirty enrolments and unenrolments under plain clients, which were the first guess, failed none.

**Cause.** The guard runs a statement again if its table has changed, but only the first of a transaction. For one row in fifty, Hibernate first asks for `nextval`. The insert then waited for the lock of `sql enrol`, found the table changed, and was no longer the first.

**Fix.** A transaction that has only drawn from sequences has nothing to lose, since no rollback takes those values back. It is begun anew like an untouched one. Any other statement or savepoint ends that state, so a path that is overlooked fails as before and loses nothing.

**Not taken.** A savepoint before each statement would let every transaction go on. It costs a subtransaction for each write, and past 64 of those the whole server slows.
A transaction that has read or written still gets the documented `40001`.

**Cost.** One match of a pattern for a transaction's first query, if that names no table.

**Test.** `SchemaChangeTest.transactionThatHasOnlyDrawnAnIdGoesOnAfterAChange`, seen to fail without the fix. `AdoptionTest` is as strict as before, and now reports the application's errors.
