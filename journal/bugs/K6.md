# K6, in SQL

**Found by** the authors of the guard, and listed as a limit. It is open.

**How it shows.** A write whose wait for the standby is cancelled ends in 40003. A query then sees its row, which a failover may undo.

**Cause.** PostgreSQL has committed by then, and hides the row only while that session waits.

## Given up

The one way to keep the row hidden is to cut the connection in place of cancelling. That was tried on two servers with the standby killed, by giving five inserts a network timeout and no
query timeout. The rows stayed hidden. But twelve seconds later six sessions still waited on the server, so each write that times out would keep a connection until the standby is back, and a service that
retries would use them all up, for readers too. And once the primary was killed and started again, a plain query saw all five rows, with the standby still away.

So only readers could close this, by waiting for the standby before each answer. That would stop all reads whenever it is away, and was not built.

**Test.** `RecoveryTest.queryDoesNotSeeAWriteThatAFailoverMayUndo`, expected to fail.
