# What the SQL guard costs, and what was done about it

## Problem

The goals are 0.9 of plain JDBC, 5 µs for a cached 20-way check and 5 ms for a new analysis. The first figures came from
an overloaded machine, and the guard was also blamed for 0.6 of the 3.35 cores that enforcement adds to the main job.

## What the measurements showed

**The benchmark timed the planner.** A 64-way join took 870 ms a run on both sides. The driver prepares a statement on its
fifth run and the server keeps a plan five runs later, and a turn of 0.4 s never got there. Both sides now run twelve
times first, with `join_collapse_limit = 1`, and the same join takes about 6 ms.

**11.9 µs for the cached check was probably the machine.** The same code took 2.3 µs on four quiet cores with 300
tables, and I did not rerun it at 25,000. With the changes below it takes 1.9 to 3.1 µs there.

**The analysis figure left out the tables.** JMH analyses against a catalog in memory. A guard that meets 20 tables for
the first time made 20 round trips, and took 12.3 ms. It now fetches all names that follow FROM or JOIN at once: 5.4 ms in
the same set-up (4,000 tables, busy). At 25,000 tables three runs gave 3.3, 4.5 and 9.2 ms, the last on an idle but slower
machine. The array is hidden behind a subquery so that the server keeps one plan.

**In the main job the guard's code is flat, and mostly interpreted.** At 700 requests/s, two thirds of the samples in its own
frames were in the interpreter. The largest items were reflective calls (3.2% of the JDBC work), making proxies (1.8%) and
Caffeine's upkeep (1.9%). I had expected the proxies to dominate. The usual getters and setters are now direct calls, and a
small array stands before the caches. Classes in place of the proxies would be some 1,800 lines of forwarding, and were
not written. The effect on the main job was not measured by itself.

**On the server**, with pgbench, 32 statements a pipeline, no fsync, the least of seven runs on a busy machine:

| µs a statement | Plain | Guarded |
| --- | --- | --- |
| Update, joining and returning the label | 22.6 | 21.8 to 24.4 |
| The same with a deadline and a ceiling | | 31.5 |
| Upsert | 21.7 | 29.8 |
| Insert, which looks for a tombstone | 9.4 | 21.5 |
| Absent key: the general probe, besides the query | 8.0 | 17.8 more |
| Absent key: one statement, by UNION ALL; by LEFT JOIN | | 18.9; 22.0 |

So a write now carries a deadline or a ceiling only if it has one. For an absent key, one statement was no cheaper than
two plain ones, and a union loses the columns' metadata. The analysis now says when a query is a bare lookup, which needs
only the tombstone: 0.82 became 0.92 on four quiet cores, though busier runs gave less.

For a 20-way join of 50 rows I tried five ways to carry the labels (an array, `concat_ws`, a tree of `||`, separate
columns, an array never printed). All took 1,560 to 1,620 µs against 1,370. The cost is carrying the columns through
the joins, not printing them.

## Batches missed at first

A batch of 32 pays for a result and a label for each entry, and for a second round trip to commit, while its fsync is
shared. Not built:

- **Commit in the same round trip.** The driver sends a Sync in mid-batch when it expects 64 KB of replies, so all-or-nothing
  would rest on its estimate.
- **One set-based statement.** It might beat the plain side, but only by a rewrite that the plain side could have too, and it
  changes what repeated keys do.

I did try not asking the driver to keep the rows of a batch whose labels nobody reads. It then reports every count as
0, which a test caught.

The set-based statement was [built later](sql-batches.md).

## A second look at the other misses

**Absent keys.** As bare SQL, the lookup with a second statement for the tombstone ran at 0.89 of plain. One statement that fails
itself if there is a tombstone ran at 0.90, and would have needed a retry and a rule for transactions. So it was not built: the cost is the second index, and not the second statement.

**Joins.** For two tables and 50 rows, the client took 23 µs against 13 and the server 44 against 37, so even a free client would only reach 0.88.
I now compare each row's list of labels as the driver's bytes, with no string or hash. The client's time for 20, 64 and 130 tables fell by 2 to 8%
in one run, which is within the noise, and the ratios did not move.

**Tables never used before.** The 9.2 ms did not come back: the same release took 3.6 ms on 25,000 tables. That earlier run shared its machine with another
load, and its enrolment took twice as long too, but I do not know the cause. I suspected that the look-up was planned anew each time, and the server's
counts showed 5 such plans in 1,196. Its profile is flat, with some fifteen index probes a table. Skipping those that `pg_class`'s flags make needless took it from 1.4 to 1.8 ms down to 0.7 to 1.1 in
`psql`. That did not show in the benchmark (3.7 ms), by which time two more checks had joined the query. With 1,000 or 2,000 tables the figure is 9 to 10 ms, as the JVM is still cold.

**Enrolment** takes a steady 2 to 3 ms a table, in PostgreSQL's own DDL, with nothing that grows. Four connections took 25,000 tables from 68 s to 22. They take 50
tables a transaction, so the server holds no more locks than before. Two collide if their tables share a sequence, and the first connection then finishes the rest.

**A leak, found by tidying.** `Column.isBlurredBy` was to decide for unknown type names itself. Reading its other caller showed that `'1e16'::ratio`
gave no key range for a domain over a float, and `ratio '1e16'` did. A test showed that it lost the label of the second key that it equalled.
