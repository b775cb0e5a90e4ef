# rewind-outlasts-log

**Found by** two runs on [three tenths of the fleet](../three-tenths.md#the-fourth-run). It is open.

**How it showed.** Under heavy load an old primary needs minutes to become a standby, and its shard cannot fail over meanwhile. No data was lost.
One took 202 s. One was still rewinding after 157 s, when the new primary was killed, and the shard waited for that one's return. A third was not back after four minutes, when the run ended.

**Cause,** for the third. `pg_rewind` ran for 100 s. The server then had to replay from the last common checkpoint, 2 GB of log before the failover, and the new primary had removed that log: it keeps 2 GB.
A rewound server answers nothing while it recovers, so `Replica` waits 120 s before it takes a whole copy. The run ended a second before that. Why a rewind takes so long was not measured.

**Not yet tried.** Keep the log on the primary while a copy rewinds, and take a whole copy at once when the log is known to be gone.
