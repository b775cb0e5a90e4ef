# Failing a database over in under a second

## The problem

A shard had one synchronous standby. While it was down or being rebuilt, every write hung. A dead primary needed an operator, and then every guard waited
4 s for the takeover. After one failover under load, both the guarded run and the baseline completed a tenth of their requests for two minutes.

That run was not repeated, but its cause is very likely the rebuild. The new primary had no standby until the old one was copied from it, so every write hung and held
a pooled connection. At 25,000 tables I measured the parts of such a rebuild: the first checkpoint after the load syncs 100,168 files in 23 to 47 s, the copy takes 61 s,
and its start 8 s. That is about two minutes.

## Why not a manager that exists

These were judged by their packages and manuals. None was run.

| Candidate | Why not |
| --- | --- |
| Patroni (Debian has 3.0.2) | It notices a lost machine when a key expires. Its manual gives 30 s as the default for that and 20 s as the least, and its loop runs once a second at best. It also needs Python and etcd or the like, and the baseline has no control plane to lend. |
| pg_auto_failover (2.0) | One monitor, itself a PostgreSQL server, checks every 5 s by default, and a promotion waits out a 30 s timeout for the old primary. Its extension is built for each major version, so the embedded server cannot load it. |
| Ratis | It would agree on who leads. But the votes must compare PostgreSQL's logs, a voter must stop its receiver first, and a Ratis voter with an old disk is known to lose writes. All that is most of the work. |
| The control plane's registry | The baseline has none, and a database would then fail over only while the roots are up. |

None of them gives a guard what it needs to skip its wait: a proof that nothing was lost, and that nobody still reads the old primary. So the keeper is our own.

## The rules

They are those of viewstamped replication, with PostgreSQL's log as the log.

- **No stored promise is relied on,** since a disk may go back ([later](rejoining.md), votes and farewells were stored). A restarted keeper asks both others for the term before it follows anybody,
  and has no vote until it has caught up, unless all three vote.
- That alone would stop writes whenever the only standby restarts, as it cannot ask the dead third. So a primary that misses one standby has the other agree that no election
  leaves the primary out. It can then tell that one, after a restart, that there was none.
- **A copy's term comes from its position in the log,** by a list of where each term began. A number that the keeper stored after catching up would lag behind the
  confirmations that PostgreSQL sends by itself.
- **Timelines are no terms.** Two primaries in a row can both pick timeline 3, if nobody followed the first. `pg_rewind` then sees nothing to do. The keepers compare history files, and copy anew.
- **A crash of all three stays in doubt.** I wanted no vouching at all. But three volumes put back to their snapshots is an ordinary way to recover, and looks the same.

## Not reading the old primary

An old primary cannot commit, but it can answer a read with a label that has since risen. Killing it is no answer, since a frozen server wakes up together with its keeper. On paper:

| Option | Why not, or why |
| --- | --- |
| Skip the wait if the old address refuses connections | A firewall can refuse too, and it does nothing for a frozen primary |
| Have every guard acknowledge the takeover | One dead guard brings the 4 s back, and a machine that dies takes guards with it |
| A kernel timer that kills the server | It reaches one process. Each backend has a session of its own. |
| Check a lease inside each statement | No round trip, but each shape of statement must evaluate it also when it finds no row |
| **The guard holds a short lease, renewed on demand** | One place, and no statement changes. It costs a small query at most three times a second for each guard in use, and keeps the guard's spare connection open. |

To the control plane the three copies are one server with one run, so a failover writes nothing there.

## What the measurements changed

| Seen | Cause | Change |
| --- | --- | --- |
| A kill cost 1.84 s, with two elections | A routine question pushed the winner's mandate out of a queue of one | Only questions are dropped |
| The standby confirmed nothing for 0.36 s after it was told whom to follow | It fetches the current 16 MB log file from its start, once on each timeline | Files of 2 MB: about 0.1 s |
| A crashed server took 14 s to begin its recovery | It synced each file | `syncfs`, and [later](bugs/recovery-waits-for-neighbours.md) many syncs at once |
| A rewind that failed while waiting for a checkpoint led to a whole copy | The data was written off too early | The checkpoint comes first, and the copy can vote meanwhile |
| A kill cost 5.56 s, as the copy that was killed before it was still being copied | `pg_rewind` takes a server for one of the old timeline until its first checkpoint after the promotion has ended, and that one is spread out | A new primary makes a checkpoint after 2 s |
| In a random run, one server never started again | Frozen processes of a killed server held its shared memory | The keeper ends whatever works in its data folder |

Promotion itself takes 0.1 s longer at 25,000 tables. The figures are in docs/failover.md. Two earlier series of ten kills had medians of 0.70 and 0.55 s, and worst cases of 1.04 and 5.56 s.

With the guard, a failover on one crowded machine cost 0.95 s against 0.41 s without. Thread dumps showed TLS handshakes, for the pool and for the guard's own connection,
and then one read of the registry. Having the data source start the guard's verification at once changed nothing there (1.18 to 1.23 s against 1.15 to 1.35 s, on cold JVMs),
since a waiting statement starts it as soon, and was not kept. Handing the guard the connection that found the new primary was not tried.

A harness that was not committed ran 100 episodes of up to five overlapping faults under four writers: kills and freezes of keepers, servers or both, and 35 old or empty disks.
None of 460,000 acknowledged rows was lost. The next episode found the last row of the table above. Ten minutes at 6,000 requests/s on one machine, with about 72% of its cores busy, had no false failover. A run at 90% of capacity was not made. The election has no model and is not in the simulation.

## The promise check's stalls

With three copies, seed 353 first stalled SQL for 25.1 s, now that one copy being down excuses nothing. It was a chain: a restore, the roots down, a rollback, the roots down again, a freeze.
Each guard began its 4 s anew whenever its connection or the claim changed. The first two of these changes brought that to 10.8 s:

- A guard waits once for each token, however often it has to try.
- Keepers that come back at the same ports of the same running kernels have displaced the earlier ones, so there is nobody to wait for.
- With a single standby, a guard asks that witness during its wait, and not after it.

The bound stays at 20 s. In that same run, calls that use no database stood still for 11.7 s, through restarts of the control plane and of services. Two more runs on one full machine failed even 20 s: seed 352 with five roots by 28.5 s on
a flow with no database, and seed 355 with restores by 25.7 s on a query, whose engine took 15 to 40 s to start. Neither broke another rule. Seed 7 was cut short when two roots lost their disks
while the third was still starting.
