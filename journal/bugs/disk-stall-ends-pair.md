# With a standby down, a stall of the primary's disk ended the shard

**Found by** an independent tester (a model), who froze the primary's volume for 8 s. 135fd41f does the same.

**Cause.** A keeper restarted a server that took 5 s over one of its queries, and then doubted a primary's disk. The two that were left could not hold an election.

**Fix.** A primary's keeper has no timeout on its queries. A `Watchdog` cuts them after 5 s, but only once all three copies could meet, or the term is over. Until then the lease lapses by itself, so nobody reads the hung server.

**A wrong turn.** The first plan was to connect again after each timeout. Every try would have left a backend on the frozen disk, until the server had no connection left.
A server that a signal has stopped needs waking, too: its keeper sends no beats, so it would never learn that the third copy is back.

**Cost.** A thread for each term. A server that hangs for good while a copy is away stays hung, where it used to restart and wait.

**Test.** `HungPrimaryTest.itIsWaitedForWhileACopyIsAwayAndRestartedInDoubtOnceThatIsBack`. Its first half was the expected failure. The other test of that class had expected a restart with both standbys frozen, and now kills the server.
