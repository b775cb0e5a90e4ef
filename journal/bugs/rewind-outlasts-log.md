# rewind-outlasts-log

**Found by** two runs on [three tenths of the fleet](../three-tenths.md#the-fourth-run).

**How it showed.** Under heavy load an old primary needs minutes to become a standby, and its shard cannot fail over meanwhile. No data was lost.
One took 202 s. One was still rewinding after 157 s, when the new primary was killed, and the shard waited for that one's return. A third was not back after four minutes, when the run ended.

**Cause,** for the third. `pg_rewind` ran for 100 s. The server then had to replay from the last common checkpoint, 2 GB of log before the failover, and the new primary had removed that log: it keeps 2 GB.
A rewound server answers nothing while it recovers, so `Replica` waits 120 s before it takes a whole copy. The run ended a second before that. Why a rewind takes so long was not measured.

**A wrong belief.** We had taken a rewind for the quicker way. But the copy whose rewind was cut short after 157 s then took a whole copy in 21 s. A rewind fetches the primary's whole log and the changed pages, and then replays the log.

**Fix.**

- A copy is rewound only if the primary's log is under 256 MB, or under a third of its data. That factor is an estimate.
- During any rebuild, a temporary slot keeps the primary's log from its last checkpoint on, for ten minutes at most.
- If a file of the log is missing after a rewind, a whole copy follows at once.

**Result.** With 850 MB of data and 1.2 GB of log under `pgbench`, on a shared machine, the rebuild took 5.9 s, where rewinds had taken 16.7 and 17.0. That is the first change alone, as no log went missing there.
In another run, at a load of 260, the copy began only after 97 s, and why was not traced. A rewind of a large database under heavy writes has not been run.

**Tests.** `RebuildTest`, `RewindsTest`.
