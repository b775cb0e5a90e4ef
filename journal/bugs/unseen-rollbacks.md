# Three copies that went back to their last second were served

**Found by** reading: it came with the [witness](../witness.md), and 0.2.0 had refused every crash of all three.

**How it showed.** Snapshots are taken, a row gains `religion`, and all three copies stop before their next count. Put back to the snapshots, they passed for a power cut, and ads read the row's earlier state as public.

**Cause.** The counts rise once a second, and nothing else outside the disks knew of the commit.

**Fix.** A write to three copies returns its position in the log. Its guard tells the roots if the database then stops answering, or comes back without it. The rows are then in doubt until an operator vouches.

**Cost.** One more value in the round trip of a commit, for three copies only. A guard whose writes pause asks once for the primary's lease.

**Left.** A commit whose writer died with the database, and a whole site that goes back together: the journal [shows](../witness.md#the-last-second) that no witness can tell those from a power cut.
The position lies just before the commit's record, so a snapshot from between the two passes as well.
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

## Both were tried

**A token before each acknowledgement** was built for the JDBC guard and the pipelined client. All writes of a process that wait together share one token. The main job then ran at 6,000 requests a second, for 20 s after 45 s of warm-up, in turn with 97e2d5a7 on a quiet machine of 32 cores:

| | Without | With |
| --- | --- | --- |
| p50, ms | 21; 22; 22 | 47; 51; 57 |
| p99, ms | 87; 80; 77 | 460; 410; 425 |
| Events not yet consumed 10 s after the end | 0; 0; 0 | 219,000; 206,758; 166,124 |

The consumers that write rows fell behind for good, so it cannot carry the job at a seventieth of Tidewell's traffic. Each process also keeps a commit of the roots under way for each shard, and all shards share those roots. It still leaves the time in which the roots are away.

I had hoped to make only the commits wait that raise a label. That is not rare: 554 of the 1,895 rows that a short run of the main job wrote had risen. Nor is it sound. A second writer finds the label already raised by a first whose token is still to come, waits for nothing, and is acknowledged.

**Doubt after each crash of two or three copies** is one condition in `Election.lineage`. With it, `WitnessedCopiesTest.rowsComeBackByThemselvesAfterAPowerCut` fails, as a site then needs an operator.
Reading under high-water labels in place of refusing was only weighed: ads lose every mixed table until the vouch, and what carriers copy meanwhile stays closed for good.
Sparing crashes that the roots shared would still need an operator for each power cut of a database's own machines, and would leave the likeliest rollback, that of a whole site.

**So it is given up,** with rollback-outruns-writer, which only the first would close. What passes is a snapshot of at least two disks from the last second before a crash. The rows then have the values and labels of that one instant.

## Two disks with no proof

Beside a copy that had run throughout, two that had restarted were believed unless the roots knew both to be old. Two of which the roots know nothing may be just as old.
Now one rule holds for every election: two copies must be whole or proved current, or the last primary must have stopped in good order. So two copies that crash after 10 s without the roots need a vouch, as three already did.
`RulesTest.twoDisksOfWhichTheRootsKnowNothingAreInDoubtToo` was the expected failure.
