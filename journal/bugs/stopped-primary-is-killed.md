# A primary that was stopped beside a silent standby was killed, and could not rejoin

**Found by** an independent tester (a model), who dropped one standby's packets and then restarted the primary by SIGTERM.

**Cause.** PostgreSQL ends only once each connected standby has confirmed its last record. The keeper killed it after 20 s, and so wrote no farewell.

**Fix.** From 3 s into a stop, the keeper ends the server's senders. The primary has handed over by then, and its disk has the whole log. The last checkpoint gets four minutes.

**Not taken.** A shorter `wal_sender_timeout`, which `ALTER SYSTEM` overrides, and which would also cut off standbys that are only busy. Ending just the senders of standbys known to be unfit misses one that fell silent in the last second.

**Cost.** None while it serves.

**Test.** `OrderlyStopsTest.primaryRejoinsThoughAStandbyHasJustGoneSilent`, seen to fail without the fix.
