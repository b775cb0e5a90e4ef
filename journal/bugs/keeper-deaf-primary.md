# A primary that takes no connections was not replaced

**Found by** an independent tester (a model).

**How it showed.** A firewall dropped connections to the primary's machine for 29 s, and let those through that it opened. No write succeeded, and there was no failover. Writes failed with 53000 for 24 s more after the cut.

**Cause.** The primary's keeper opens the connections for its beats, and standbys open those for the log. Nothing ties the first to the second. A standby's dead connection is left to TCP's backoff, or to `wal_receiver_timeout` of 60 s.

**Fix of the slow recovery.** A standby's connection has a `tcp_user_timeout` of 5 s. Keep-alives had not helped, as TCP sends none while data is unacknowledged.
That alone would have let both standbys count as stuck during the cut, and copy all data when it ended. So a standby is now rebuilt only 5 s after its primary was found to let it in.

**Cost.** A standby connects anew after 5 s of lost packets.

**Fix of the missing failover.** A primary [stands aside](../slow-nodes.md) when its peers answer it but have not asked it anything for a second, or when no standby has been connected for a second while both keepers say that they are fit.
At first I took this for a change of the election's rules. It is none: to the others it is a crash.

**Test.** `FrozenStandbysTest.primaryFromWhichNoStandbyCanFetchIsReplaced` shuts the standbys out, and `HealthTest` has the case of a firewall. The slow recovery needs a firewall, so `standbyGivesUpOnAConnectionThatDeliversNothing` checks only the setting, and fails without it. With the tester's firewall, writes succeeded again after 1.9 s, and in a second run no copy was rebuilt.
