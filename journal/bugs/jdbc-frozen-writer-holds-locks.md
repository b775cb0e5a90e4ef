# jdbc-frozen-writer-holds-locks

**Found by** an independent tester (a model).

**How it showed.** A service got SIGSTOP during a write in auto-commit mode, or in `QueryClient.update`. Other writers of the row still waited after 40 s.

**Cause.** Such a write has a transaction of its own, which stays open for a round trip. A frozen process's kernel answers keep-alives, so nothing ended it.

**Fix.** The guard sends `SET LOCAL idle_in_transaction_session_timeout = '10s'` before it takes locks in a transaction of its own. Not at its start: a batch's
first entry is run again after a stale plan only while nothing has begun. `QueryClient` marks its writes as brief, and the engine then waits 10 s for it, not 5 minutes.
A frozen query node had the same effect, since it runs each write in a transaction. It now has the guard set the limit when only the commit is due.
A write with `RETURNING` is left out there, as a slow reader may need longer for its rows.

**Not taken.** A setting for the session would save the round trip, but would have to be taken off before every transaction of the caller's.

**Cost.** One more round trip for each write in auto-commit mode, also through the engine: 3 in place of 2. The time was not measured. A write fails, undone, if its process pauses for 10 s in it,
or waits that long on its spare connection.

**Test.** `TrueOutcomesTest.writerThatFreezes...` and `SilentClientsTest.serviceThatFreezes...` and `nodeThatFreezes...` timed out without the fix. In each, a caller's own transaction rests for longer and commits.
