# A write that was blocked or refused had been committed

**Found by.** Two independent testers (models): one with a script, and one in a record of clients under load.

**How it showed.** An auto-commit `UPDATE` of one key threw `BlockedException` or `RefusedException`, and the row had
changed. The advised retry applied `n = n + 1` twice. It took a row from before enrolment in a table with no source, or a
tightening or a lapse of the lease while the write waited for a lock. Batches and `QueryClient.update` did the same. Also
found as denied-but-written.

**Cause.** The short path wrote and committed in one round trip, and checked the result afterwards. A ceiling on labels
inside the statement was meant to make that check a formality, but it was left out for carriers, and it knew nothing of a
policy or a lease that changed meanwhile. `QueryClient` likewise checked the engine's answer after the engine had committed.

**Fix.** The short path is gone, with its ceiling. Every auto-commit write runs in a transaction of the guard's, and every
check comes before the commit. I weighed keeping it for inserts into carriers, which have no result to check. But a table can
stop being a carrier while such an insert waits, and holding a transfer for it would have counted each flow twice.

`QueryClient` now sends a write in a transaction, checks the answer, and then commits. Done naively, that gives every row of
an `UPDATE` the labels of the others, because the engine ends a transaction under all that it has told the client. So a
`COMMIT` that carries a label now ends under that label alone, and the client sends the one with which it began.

Some checks must come after a commit: each move through generated keys or `RETURNING` rows, and the count of `CREATE TABLE
AS` through the engine. These now throw `ResultWithheldException` (`PM100`), which says that the write stands. 40003 would
have been wrong, as the fate is known. The engine and its client also no longer put a refusal in the place of a 40003 or of a
lost connection.

**Cost.** One more round trip for each auto-commit write and each write of `QueryClient`, during which the rows stay locked.
Not measured.

**Test.** `TrueOutcomesTest`, and the engine's `OutcomesTest`. `BatchTest` had told a combined batch by the session's last
statement, which is now the commit, so it records the statements instead.

**Since then.** A write of one key is [one statement](../one-statement.md) again, with the checks that this one lacked. The tests above cover it.
