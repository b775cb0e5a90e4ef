# Three copies that went back to their last second were served

**Found by** reading: it came with the [witness](../witness.md), and 0.2.0 had refused every crash of all three.

**How it showed.** Snapshots are taken, a row gains `religion`, and all three copies stop before their next count. Put back to the snapshots, they passed for a power cut, and ads read the row's earlier state as public.

**Cause.** The counts rise once a second, and nothing else outside the disks knew of the commit.

**Fix.** A write to three copies returns its position in the log. Its guard tells the roots if the database then stops answering, or comes back without it. The rows are then in doubt until an operator vouches.

**Cost.** One more value in the round trip of a commit, for three copies only. A guard whose writes pause asks once for the primary's lease.

**Left.** A commit whose writer died with the database, and a whole site that goes back together: the journal [shows](../witness.md#the-last-second) that no witness can tell those from a power cut.
The position lies just before the commit's record, so a snapshot from between the two passes as well. Operators' loads, and the labels that a guard writes after a rollback, note no position.
A guard needs up to 3 s to tell the roots, and copies that are back sooner serve other guards until it has, and they next verify the server.

**Test.** `LastSecondTest.aWriterTellsAPowerCutFromARollbackToTheLastSecond`.

## Looked at once more

No further fix was found. Two ideas were weighed on paper.

- *Counts at the roots before each acknowledgement,* shared by all commits of a few milliseconds. That is exact for one store. But writes would stop with the roots, which reserves exist to prevent, and a whole site still passes.
- *A sign of a power cut,* such as a new boot id. Machines that are put back to their snapshots start anew too.

## Three promises that cannot all hold

The two runs of [the last second](../witness.md#the-last-second) leave the same bytes everywhere. So one of these has to go, and each has a fix that would drop it.

| Given up | By | What it would cost |
| --- | --- | --- |
| A site comes back from a power cut with no operator | Reading under high-water labels after any crash of two or three copies, until a vouch | Nothing on a request's path, and `LastCommit` could go. But until the vouch, tables of mixed rows are closed to ads, and whatever carriers copy from them keeps the higher label for good. |
| Writes go on while the roots are away | A token at the roots before each labelled write is acknowledged | Two more commits for each such write, and none in an outage of the roots |
| No label weakens when two disks go back to the last second | Today's code | The row is served with the value and label that it had at that instant |

Neither fix has been built or measured, so the bug is open and not given up. The first is the one to try.
