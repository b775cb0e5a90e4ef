# hung-standby-keeps-vote

**Found by** reading, in what the fix for [hung-primary-votes-with-old-disk](hung-primary-votes-with-old-disk.md) left.

**How it showed.** One standby confirms a commit, and hangs before it has replayed it. Its files go back, and the primary dies. After its restart it still called itself whole, so it and the other standby could have chosen a primary without that commit.

**Cause.** Its files were checked against what its keeper had last seen replayed. A standby confirms what it has flushed, which is more, and goes on doing so after the keeper's last look.

**Fix.** Before the restart, the keeper wakes the server, connects, stops all its other processes, and asks what it has flushed. That is in memory, and can no longer rise.
The copy keeps its vote only if its files then replay that far. One that cannot answer is in doubt until it has caught up.

**Not taken.** Doubting every hung standby would bring back [wholly-frozen-standbys-need-vouch](wholly-frozen-standbys-need-vouch.md). The flushed position at the keeper's last look only narrows the gap.

**Cost.** A server that lets nobody in is restarted 5 s later. A sound standby is doubted too if it cannot answer, has fetched nothing since its start, or has a log that ends in half a record. If the primary is gone as well, the shard then waits for it.

**Test.** `HungStandbyTest`, which found the copy whole without the fix. In `FrozenStandbysTest`, hung standbys whose files stay keep their votes.
