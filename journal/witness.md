# One witness for disks that went back

## The problem

A disk that is put back to a snapshot has the same bytes as one that lost power at that moment. Nothing on it can tell the two apart, so each kind of node had chosen a side.
Roots and brokers took it for a power cut, and served an old policy ([K58](bugs/K58.md)) or went on without records ([K5](bugs/K5.md)). Databases took it for a rollback, so every
power cut needed an operator ([K66](bugs/K66.md)), whose quickest answer was the unsafe one ([K27](bugs/K27.md)).

## Options

These were weighed on paper. Only the last was built.

| Witness | Why not, or why |
| --- | --- |
| The roots record each write before it is confirmed | Exact. It puts a Raft commit into every request, and stops all writes while the roots are away. |
| The guards' tokens, made each second, with the doubt dropped | The window is the last second of each *writer*. One that is killed leaves its last writes with no token for as long as nobody else writes, so a snapshot from hours before passes. It also does nothing for brokers. |
| Each store reports its log position | Three kinds of position, each with its own order. A standby's goes back in a rewind, and a follower's may not be synced yet. |
| **A count beside the data, raised each second on the disk and then at the roots** | It goes back with the volume, whatever the store is, and says nothing about logs. The disk also notes what the roots confirmed, so the same exchange shows roots that went back. |

## The rule

Whichever side has less than the other has seen went back. `DiskWitness` is the store's side, `WitnessService` the roots', and `evidence/spec/witness.pml` the model.

- The disk is written first, so a power cut never looks like a rollback.
- A disk that is behind stops counting until its node has caught up. The roots' count never falls, so putting the same snapshot back twice is seen twice.
- A commit is on two of three disks, so two current disks prove a database whole. Two brokers that are behind are held, by the rule that already held two empty ones.
- A node that has served for ten beats with no answer notes that on its disk. All its snapshots from then on have one count, and so prove nothing.

The model holds in 3.9 million states, and fails without each of the first three. It does not cover the last, or the roots' side.

A warden has no count, since it is mostly on a root's own disk. It keeps the highest version that it has had, hands down nothing older, and tells the roots at its start.
That write is not awaited before a fence: it would add two syncs to each tightening, to close a window of a tenth of a second.

## What it cannot see

The [manual](../docs/operations.md#disks-that-went-back) lists it. Two choices lie behind that list.

*Roots wait [for wardens](awaited-wardens.md), and not for stores.* If only a store has a newer disk, rolled-back roots grant leases until it calls. Waiting would have made the control plane's start depend on stores that may be gone for good.

*A server with no keeper still needs a vouch after a crash.* It has one disk and no process beside it to count. Only the guards' tokens could speak for it, and their window is the second row above.

## The last second

Snapshots of three copies from after their last count passed for a power cut, where 0.2.0 had refused them ([unseen-rollbacks](bugs/unseen-rollbacks.md)). These were weighed on paper, and the last was built.

| Option | Why not, or why |
| --- | --- |
| Read what may have risen since the last count under a floor | Nothing knows which rows those are, only which tables. Every busy table would be under its high-water label for good after each power cut. |
| A guard with a recent write casts doubt | Free. But a power cut of the database alone would need an operator again. |
| Guards note the primary's position when they renew their lease | Free. It narrows the window to 0.4 s, and closes nothing. |
| Guards note the time of their last write | Commits' times are not in the order of the log, so a plain power cut could look like a rollback. |
| **A write returns its position in the log, and its guard remembers the last** | No round trip, and no word to the roots unless the database stops answering within 2 s. |

`LastCommit` is the guard's memory and `Reach` the comparison: keepers publish where each term begins, and the term after a commit must begin past it.

**What no witness can tell.** Take a site that loses power at one instant, and one that runs a moment longer, acknowledges a write, loses power, and has the database's disks put back to that instant.
If the writer died too, every surviving byte is the same in both, unless the write first reached some other disk. That is a second synchronous store in each write, which could be rolled back with the first.
So either the first site needs an operator, or the second is served. It then has the rows and the labels of one instant: nothing that the lost write carried is there under a weaker label.

## What stayed

I had hoped to delete the four older rules. They answer other questions.

- `Birthmark` knows a *copy* with no second party, which is all there is when the whole site is copied back. The keepers now use its inode in place of their change time.
- `DiskAge` chooses which of three sound brokers goes first.
- `RestoreToken` covers servers with no keeper, dumps that are loaded into a running server, and which server is the primary.

## While the roots are away

Writes now go on through a minute with no control plane. If all three copies crash in that time, the database is in doubt, by the ten beats. Allowing more would let that much go back unseen.

## Cost

Nothing on a request's path. Each broker and keeper makes one synced write of 44 bytes and one commit of the roots a second, and loads gRPC. That was not measured on a large fleet.

In one drill on a busy machine, every process of a loaded site was killed and started again. The copies had a primary 1.4 s after the roots served, and no vouch was due.
