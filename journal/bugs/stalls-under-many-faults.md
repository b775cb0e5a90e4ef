# stalls-under-many-faults (open)

**Found by** the promise check, with `--seconds 300 --rate 2000`, on 32 cores beside test suites and testers' clusters.

| Seed | Commit | Load | Transfers | Faults | Tightenings | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 7101 | 9fbca879 | 20 to 70 | 2,601,958 | 145 | 140 | None |
| 7102 | 9fbca879 | About 70 | 1,812,618 | 140 | 104 | 5 stalls, the worst 24.8 s unexcused |
| 7103 | 9fbca879 | 70 to 105 | 1,821,869 | 144 | 61 | 14 stalls, the worst 36.8 s, and 137,273 allowed flows that had not arrived in time |
| 7103, again | e72eb76f | 30 to 70 | 2,367,003 | 147 | 154 | 4 stalls, the worst 20.9 s |
| 7102, again | e72eb76f | 15 to 30 | 2,444,264 | 142 | 211 | None |

No run had a forbidden delivery, a broken fence, a weaker label, a lost record or a missing audit record.

**The flows that had not arrived** were a backlog. The records show that the relay was reading about 9,000 a second when the run ended. It got 130,100 of them after the deadline.
Those that it never got are the last 5,869 of one partition, with no hole before them, and the brokers still had them. In that seed's repeat all arrived in time.

**The stalls** add up the gaps between faults. In the repeat of 7103, all three roots were killed, the service was paused and twice restarted, and the database failed over twice, within those 44 s.
Each restart is slower on full cores, and the stalls grew with the load. That they would pass on an idle machine is a guess here.

**No fix was tried, and there is no test,** since a test that times this would fail by chance. K40 may be the same.

## The other checks of that code

An independent tester (a model) ran the outside record at 739b092e with the seeds 6101 to 6104: 927,765 deliveries, 159 faults and 536 tightenings, with no violation. Its rig was adapted to three copies of a database,
and lost a thread local that now carries labels. A first run with that thread local had 6,891 needless blocks and is not counted.
Another upgraded loaded clusters from 175101c and d6bc6f4 to that commit, and read back every acknowledged value, label and audit id. The archive's demo passed as an ordinary user.

## One cause: a neighbour's writes

`ShortRunTest` failed in a full run at 5aebaa41: writes stood still for 21.1 s against the bound of 20, after all three copies had been rolled back. No other promise was broken.
One copy took 8.2 s from "was interrupted" to "entering standby mode", where the others took 0.05 and 1.3. That span is PostgreSQL's `syncfs`, which waits for all that anybody has written to the file system.
A cold start needs all three copies, so the shard waited too. That other jobs' writes filled those seconds is inferred, not measured.

That is [mended](recovery-waits-for-neighbours.md).

## The faults of stores

`--faults stores --seed 4401` had stalled for 32 s at a load of 250. With that mended, and with less work in a broker's start, `--seconds 232 --rate 200` ran all three episodes with no violation, at a load of 150 to 477.
It had 270,115 transfers, 25 faults and 190 tightenings, and its worst stall was 18.4 s unexcused. That is one run, and does not show which change helped. The seeds above were not run again.

`ShortRunTest` also failed once in this way, at a load of over 100 on 32 cores. Four flows from the database to `match` stood still for 20.2 s that no fault excused. It found no other violation.

## With the shipped defaults

With reserves and consent, seed 7103 [passed](../check-of-the-release.md) on a quiet machine, where its worst unexcused stall was 7.9 s. Another seed had 17.2 s at a load of 55. `ShortRunTest` failed again at 160. So the stalls do grow with the load, and this stays open.

At cef6dbc6 it failed once more, with six flows standing still from the first second, for up to 23.9 s unexcused. The load was 130 to 180, the host withheld 16% of the cores, and the services took about 40 s to start, so the faults began before those flows had.
Jobs with no agent in them took twice their usual time in the same minutes. The new barriers add 2 to 6% to a small service's start.
