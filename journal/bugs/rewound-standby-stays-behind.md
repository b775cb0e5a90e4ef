# rewound-standby-stays-behind

**Found by** `RebuildTest`, once, in a full run at cef6dbc6 on a crowded machine.

**How it showed.** A deposed primary was rewound and followed the new one, which was idle. For the 47 s until the test gave up, its keeper never logged "Caught up", so it did not count as serving. Nothing was lost.

**Cause.** The keeper compared the primary's position with `pg_last_wal_receive_lsn()`. A receiver begins at the start of the current file, and raises that figure only for log beyond what was already replayed.
The rewind had brought all of the log, so the figure stayed at 0/1400000 while the replay stood at 0/141A088. Two plain servers show the same after any restart of an idle standby.

It was no rare state. Every copy that returned to an idle primary waited for its next record, which the background writer or autovacuum mostly wrote within a minute. The first test that I wrote stopped only the former, and passed.

**Fix.** The replayed position counts too, as it already did in a vote.

**Test.** `RebuildTest.aStandbyThatHasAllTheLogAlreadyCatchesUpWithNoMore`, which failed without the fix.
