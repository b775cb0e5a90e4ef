# A refused `FETCH` moved its cursor

**Found by** an independent tester (a model). A client that went back to a savepoint after a refusal got rows 21 to 30, and never 11 to 20.

**Cause.** The chunk was read before its check, and the portal stayed usable.

**Fix.** A portal whose start or whose stream has failed gives 55000 from then on, as in PostgreSQL. A `FETCH` that is only turned away by an aborted transaction leaves it alone.
Keeping the undelivered chunk would have covered refusals, and not timeouts.

**Cost.** After a refusal, the client declares its cursor again.

**Test.** `AfterErrorsTest.cursorGivesNoMoreRowsOnceAFetchHasFailed`, which failed before. The finder's case passes.
