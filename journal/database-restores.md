# Telling a restarted database from a restored one

## The problem

A restore takes back rises of labels. The first idea was a token that writers commit often and record in the
control plane, and high-water labels for any database that lacks it, or that restarts with no proof of being complete. That
left open what the proof is. The token alone is none: a backup taken after the last token has it, and lacks the writes
that followed. A test does exactly that.

## Options

These were weighed on paper. The last was built first.

1. **Distrust every restart.** Safe, but one crash would put every member's row under the label of all members, for
   good. One opt-out would then close the table to ads.
2. **Record each rise of a row's label in the control plane.** Exact, and a Raft write on the request path.
3. **Compare log positions with the standby.** Needs a standby, and a rolled-back primary soon passes that position again.
4. **The token, and the identity of the files.** No program can set a file's change time, so any copy of the data folder
   differs in that of `PG_VERSION`, and a base backup also in `backup_label.old`. The server reads both with
   `pg_stat_file`. A promoted standby is complete if it was the only synchronous one, and has run since before a token
   that it has.

The stamp in each statement includes the server's start time and the OID of the guard's own table. So a connection needs
no check of its own, and a dump restored beneath open connections with prepared statements is noticed at the next one.

The first token on a new server commits locally. Otherwise a promoted standby could serve no reads until it had a
standby of its own.

## The hole in that, and the second design

A block-level snapshot keeps change times. One taken after the last token passed for a crash, and the manual asked the
operator to mark it. That is a leak under defaults. From inside, the two cannot be told apart: both are the same bytes
at some instant. So a proof needs something outside the volume that saw every acknowledged commit. On paper:

| Witness | Why not, or why |
| --- | --- |
| The same boot id and mount | ZFS rolls back under a live mount |
| The writers, each remembering its last commit | Every write pays for it, and one dead writer spoils the proof |
| The standby's position, or its seeing a new token | A standby that is ahead waits until the primary passes it, and goes on if two records happen to line up |
| **The standby replays the checkpoint that ended the recovery** | That record lies right after the primary's last, so a standby that is ahead can never replay it. `CHECKPOINT` on the standby and `pg_control_checkpoint()` on both show it in plain SQL |
| **An unlogged table**, for clean restarts | Any recovery empties it, also one that no guard saw and that a clean stop followed |

The standby must have run throughout, or one rebuilt from the rolled-back primary would agree with it. Its start is
compared with its own clock, as `pg_stat_replication.reply_time` gave it at the last token, which also removed the old
comparison of two machines' clocks.

With no witness there is no proof. Rows then get the high-water label in a column of its own, which `pmesh sql vouch`
clears. The operator's duty is the same as before, but forgetting it now blocks where it used to leak. A lone server's
crash therefore needs a person, and I found no honest way round that.

## Two primaries

A reader with an open connection to an old primary never asked anyone again. It needs a lease. A lease held in the
database and renewed by one guard would cost the roots nothing, but rests on the server's wall clock and adds a query to
callers' connections. One call for each guard and database grows with instances times shards. Chosen: one value with a
random number for each of 64 slots, read once in 1.5 s by each enforcer whatever its number of databases. A new run
claims the mark, changes its slot and waits out the 4 s term, which every failover now pays. High-water labels are read
after that wait, and a writer checks its lease after a raise, so the successor misses none.

Replaced servers are remembered and refused. Before, an old primary that came back was taken for a restore, and the two
would have put each other under high-water labels in turn.

The fault runs found a stall in this: a server that crashed again during its wait left its claim behind, and the next run
sat out 12 s before it dared replace it. A guard now replaces another run's claim at once, and waits only if its own has
been displaced, which takes two live servers.

## After a restore of the control plane

The mark and the high-water labels may both be old. "The same run as the old mark" looked like a proof that needs no
operator, but a replaced primary that is still up would pass it. So every database waits to be vouched for.

## What remains

A running machine rolled back with its memory has not restarted. A standby that has silently replayed across two
diverged logs, between two crashes that no guard saw, would be a false witness.

## A bug in the launcher

A real power loss in the fault runs showed that the launcher synced none of the files that it wrote itself. The
configuration came back empty, and a standby could have lost `standby.signal` and started as a primary.

## What the polls cost

Each enforcer that uses JDBC reads the list of takeovers every 1.5 s, whatever its number of databases or tables. At 1,800 that is
1,200 linearizable reads a second. The roots already shared them, but still made up to 40 commits a second each. I ran 1,800 real enforcers
against three roots and three wardens, on four cores of a busy machine, twice for each row, with a harness that was not committed:

| Cores | Roots | Wardens | Mean wait, ms |
| --- | --- | --- | --- |
| No polls | 0.07, 0.08 | 0.9, 1.1 | |
| Linearizable | 0.78, 0.80 | 1.8, 1.9 | 83, 115 |
| Up to 250 ms old | 0.17, 0.18 | 1.6, 1.8 | 12, 13 |

A poll now allows an answer of that age and counts its term from that much earlier, so the bound of 4 s holds. A warden reads the roots
four times a second, however many ask. I did not make callers wait for a shared fresh read, as the roots do: each holds a thread, and a warden
admits 256. The wardens still pay for a call for each poll, about 0.7 cores. Carrying the numbers on the lease's stream would end that, but
changes the fence's protocol, and was not built.

**The stand-in's stores.** `StoreFaultsTest` fails two shards over twice, and restores one from a base backup and one from a dump, under load.
It found nothing. With the distrust of a restored database taken out, it fails.

## Doubt was a verdict

Reading rows in doubt under their high-water label was safe, and lost data. A public row was blocked for ads, so a consumer committed its five
events unhandled. A carrier could read the row, and its copy kept the guessed label after the operator had vouched. Refusing only where the guess would block
mends the first and not the second. So every result that the doubt would raise is refused, and one that it cannot change, such as a scan, is decided
at once. An operator who cannot vouch then needs a way out, which is `--rolled-back`.

## A standby that was ahead

The wait before a standby's query compared positions in the log. After its primary is rolled back, a standby is ahead, still shows as streaming, and so
passed at once with its old rows. The stamp hid this unless an earlier crash was already in doubt, since only then does the new one leave the epoch alone.
A connection now also looks for the primary's newest token, once for each run of the primary.

Reading that code showed a second hole. Under repeatable read, the query that polled the position took the transaction's snapshot, before the wait. The wait now
comes before the transaction begins.

## A retry that changes nothing

A cancelled wait for the standby leaves the commit visible on the primary alone. The retry finds its row there and writes nothing to the log, so PostgreSQL waits for
nobody, and a failover loses an acknowledged row. Such a write, and one that meets a duplicate key, now emits an empty transactional message into the log if the server names a standby.
That needs no table and no right, and rides on a round trip that the write made anyway. Never cancelling a commit would also do, but a statement in auto-commit mode
cannot be told from its commit.
