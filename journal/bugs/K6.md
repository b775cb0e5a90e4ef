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

**Left.** PostgreSQL shows the row if an operator cancels or ends the waiting session, or restarts a primary with no keeper while its standby is away. The first token of such a run waits for nobody, so that a lone server can be read.

**Tests.** `UnconfirmedCommitTest`, and `AbsentStandbyTest.queryDoesNotSeeAWriteThatAFailoverMayUndo`. The test of retries now gets its visible, unconfirmed row from an operator's cancellation.
