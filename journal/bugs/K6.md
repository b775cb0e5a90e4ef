# K6, in SQL

**Found by** the authors of the guard, and listed as a limit. 

**How it shows.** A write whose wait for the standby is cancelled ends in 40003. A query then sees its row, which a failover may undo.

**Cause.** PostgreSQL has committed by then, and hides the row only while that session waits.

## The first try

The one way to keep the row hidden is to cut the connection in place of cancelling. That was tried on two servers with the standby killed, by giving five inserts a network timeout and no
query timeout. The rows stayed hidden. But twelve seconds later six sessions still waited on the server, so each write that times out would keep a connection until the standby is back, and a service that
retries would use them all up, for readers too. And once the primary was killed and started again, a plain query saw all five rows, with the standby still away.

So only readers could close this, by waiting for the standby before each answer. That would stop all reads whenever it is away, and was not built.

## Fix

The connection is cut after all. A commit's timeout is the socket's, and a cancellation cuts it a second later unless the commit has ended. The server waits on, and hides the row.
What made this fail before was the pile of waiting sessions. Now a guard that has left one commit waiting refuses writes with 53000 until a commit of its own is confirmed, so it leaves at most one session for each of its connections.
Among three copies, a restarted primary is read only after a guard's first token has been confirmed, which confirms all before it.

**Cost.** No round trip. A commit that times out costs its connection.

## A restarted primary

A primary that restarts shows every commit that was still waiting. With no keeper, the first token of its new run waited for nobody, so guards served those rows while the standby was away.

**Fix.** Before a new run of the marked server is taken over, one commit must be confirmed, which confirms all before it. Until then statements fail with 53000, or are refused if it crashed. A server with no synchronous standby confirms at once.
A promoted standby and a restored server do not wait: what they have is all that there is. Nor does `pmesh sql vouch --rolled-back`, since the standby may have diverged, and the operator has declared commits lost.
At first no vouch waited. But one that says that nothing was rolled back has no such excuse, and now fails like a statement.

**Cost.** Nothing on a request's path. With two servers, a primary that restarts while its standby is away cannot be read until that is back, or is taken out of `synchronous_standby_names`.

## What no guard can mend

If an operator cancels or ends a waiting session, PostgreSQL shows its rows at once. No guard acknowledges that write (40003 or 57P01), nor a retry or any later write, until the standby has it. But a query sees it:

- The row has no sign of it. Its transaction is committed like any other, and the server keeps no record of a wait that was cut short.
- The writer cannot warn readers. It learns of the cancellation after the row is visible, may be dead, and an ended session keeps no lock.
- A reader could compare the standby's position with the primary's after each query, and wait. Under load the primary is always ahead, so every read would wait as a commit does, and none would be answered while the standby is away.
- Prepared transactions do not help: `COMMIT PREPARED` has the same wait, and shows the rows when that is cancelled. It would turn a lost row into one that somebody must commit on the new primary, for two waits a write.

So it is the operator's act that gives the guarantee up, as taking the standby out of `synchronous_standby_names` does. The row is served under its own label either way.

**Tests.** `UnconfirmedCommitTest`, and `AbsentStandbyTest.queryDoesNotSeeAWriteThatAFailoverMayUndo` and `norOnceThePrimaryHasRestarted`, which failed without the fix. The test of retries gets its visible, unconfirmed row from an operator's cancellation.
