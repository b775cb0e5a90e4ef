# A batch as one statement

**Problem.** A guarded batch of 32 ran at 0.75 of plain JDBC, against a goal of 0.9. It took 113 µs in the client and 629 in the
server, where plain took 42 and 424. Each entry returned its row's label, and the commit needed a round trip of its own. I
had earlier [set aside](sql-speed.md) a set-based statement, because it changes what repeated keys do.

## Options

I wrote each as bare SQL against one server, in alternating turns on four cores of a busy machine. The harness was not committed.

| 32 updates | Of plain JDBC | Server, µs | |
| --- | --- | --- | --- |
| Plain | 1 | 567 | |
| A result for each entry, then the commit | 0.83 | 753 | As released, without the guard's own client code |
| No results, one round trip | 1.00 | 637 | The floor of a pipeline, but the zone needs the rows' labels |
| No results, and one query for labels with the commit | 0.82 | 797 | |
| A chain of 32 CTEs | 0.93 | 815 | A large plan for each size of batch |
| A join with the entries | 1.10 | 494 | The planner chooses the order of locks |
| The same, locking each row first | 1.05 | 564 | Chosen, over arrays, so that one plan serves all sizes |

Callers sort a batch's keys to avoid deadlocks, so the lock is worth its cost.

**Repeated and absent keys need no analysis.** No entry can write two rows. So if the statement writes as many rows as there
are entries, each wrote one of its own, and all counts are 1. Otherwise it fails itself, and the old pipeline runs. So does any
error about data, which then is the entry's own. That needs a rollback, and so the caller's transactions keep the pipeline: a
savepoint for each batch would fill the server's cache of subtransactions. Large batches [got one later](sql-slow-paths.md).

No label rule is new. The statement has the ceiling and the deadline of a single write, and `BatchTest` compares counts, rows and
labels with the pipeline's. Plain JDBC could be given the same rewrite, and the baseline does not have it.

## What went wrong

- **The first version was no faster**: 0.75 and 0.81 in the benchmark, and 0.79 and 0.95 in longer turns. One batch in 400 repeats a
  key, and each miss sent the next 32 down the pipeline. The ceiling was also compared for each row. With a rest only while misses prevail, and one
  comparison, updates and upserts ran at 0.89 and 1.01.
- **My first reference was wrong.** Against single statements the test failed, since there the zone rises between entries. A
  batch has always written all under one label.
- **A value was lost.** `setObject` with `Types.OTHER` and a scale wrote null, after a merge with a change that stopped recording such
  values. A second reading found it, and it was on the main branch for two minutes.
- **An entry could take a unique value that a later one gave up**, where PostgreSQL fails the batch. The same reading found that by
  running 52 awkward batches on both. Such updates now keep the pipeline.
