# The roots' heartbeats and reads

**Problem.** A reading of Ratis suggested two faults: heartbeats share a line with entries, and our reads bring on snapshots. Both were checked against the source of Ratis 3.3.0, and both are real.

- `LogAppenderDefault`, which a transport of our own gets, makes one blocking call at a time for each follower. While an entry of up to 8 MB travels, the follower hears nothing, and the leader steps down after a second with no answer (`checkLeadership`). Only Ratis's gRPC appender has a second stream, on the same connection.
- Each read appended an empty entry, and `StateMachineUpdater` takes a snapshot by the count of entries: one for each 4,096 reads, with all members' choices in it. A root's polls of the registry alone may make 40 reads a second.

## Reads

| Option | Why not, or why |
| --- | --- |
| Count only changes towards a snapshot | The log would grow with each read, and a read would still wait for two disks. |
| Ratis's `LINEARIZABLE` reads | The first plan, and not safe here. `ReadIndexHeartbeats.addAppendEntriesListener` asks no follower if the commit index has been confirmed once before, and a later read can share an earlier one's round. A leader that is cut off has just such an index, and would answer until it stepped down. This was read, and not run. |
| A leader's lease | It rests on clocks and on election timeouts, and a root here stands at once when a connection ends. |
| A read index of our own | Chosen. The leader notes its commit index, and waits for a majority to answer heartbeats that it sent afterwards, in its term. Readers that come together share a round. |

A read is still a command to the leader, with a flag. A leader of the earlier build ignores the flag and appends it, so roots of both builds work together with no second path.

## Heartbeats

Each follower has a second thread and a second TCP connection, since on one connection a heartbeat would wait behind the megabytes all the same. It sends when Ratis's own line has had no answer for 300 ms, when a reader waits, or when the follower has an entry whose commit it has not heard of.
That last duty replaces the empty entry that followed each change, so a change is one entry and not two.

**Not taken.** `triggerHeartbeat` would tell a follower of a commit too. But Ratis sends a triggered heartbeat in place of entries, so steady reads could keep a follower from getting any.

**What it costs.** Slow disks used to cause elections, and `Tempo` lengthened its patience by counting those. Now the leader stays, so it also goes by how long writes have lately taken.
A leader whose heartbeats pass while its entries do not is replaced after about 8 s by the trial commits, where it took one.
Each root still commits one empty entry a second, on purpose, which makes a snapshot in about 23 minutes.

**Tests.** `ReadsTest` makes 4,500 reads and finds no new snapshot. In `ReplicaTest`, an entry that travels for 2.5 s costs no election, and a leader that is cut off answers no read.
At 98179f1a the first finds a snapshot, and the second ends with `NotLeaderException`.
An independent tester (a model) checked the read index against Ratis's source, and found no stale read. It added the case in which an earlier read's answers reach a deposed leader during a later read, which fails if an answer counts for the round in which it arrives.
