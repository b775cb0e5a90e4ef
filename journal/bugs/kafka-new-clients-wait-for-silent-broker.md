# New clients waited for a frozen broker

**Found by** an independent tester (a model).

**How it showed.** With one broker frozen and long since fenced, opening an empty keyed state took 5 to 14 s. In 2 freezes of 8, a consumer with transactions and state gave no output for 45 s. Counts stayed exact.

**Cause.** The adapter makes short-lived clients as it works. Each picked a bootstrap address at random, and waited out Kafka's `socket.connection.setup.timeout.ms` of 10 s at the silent one.

**Fix.** A client that has no metadata after 1 s connects to all its bootstrap addresses, and leaves the silent ones once another is ready (`SilentBootstrap`).

**Not taken.** A shorter timeout, which can fail handshakes on a busy machine.

**Cost.** Up to a handshake with each bootstrap broker when the first is slow. A client that picks the frozen broker still loses 1 s.

**Test.** `SilentBootstrapTest`, with sockets that say nothing. All its cases failed without the fix. The finder's script was not run again, so it is not shown that the 45 s stall had no other cause.
