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

## On a busy shard

The hot shards of [the second fleet](second-fleet.md) led to a reading of all that a guarded write sends. No shared row, advisory lock or trigger makes writers queue, and nothing grows with the number of tables.
But three things got worse just when a shard was slow:

| Was | Is |
| --- | --- |
| A batch of 200 or more ran in a transaction, and held its rows over a round trip of its client | Up to 4,000 commit by themselves. One that misses its deadline halves that limit for its statement, and it then creeps back |
| One that waited 50 ms for a row threw its work away, and did the same | It waits 600 ms. Longer would need a later deadline, on which cancelling rests |
| A late write dropped the sample of the server's clock, which sent every piped write to the pool | The sample is only doubted |

`jdbc.BusyShard` has 72 writers of five rows a batch, at 10,000 rows a second, and then 40,000 rows at once. One run each, on eight quiet cores with a standby and no delay on the network, which this kernel cannot add:

| | Before | After | After, with 2 GB of buffers and 16 GB of log |
| --- | --- | --- | --- |
| In the burst's 4 s: median; p99, ms | 337; 2,858 | 172; 2,458 | 291; 3,632 |
| Both servers' CPU a row at rest, µs | 278 to 310 | 260 to 329 | 269 to 333 |
| Log for a row of 500 bytes, KB | 2.2 to 6.4 | 2.2 to 6.5 | 5.7, falling to 1.4 |

So the rig does not show the fleet's collapse, and the gain is within its noise. **Two guesses were wrong.** Convoys on hot rows appear only in the burst. Whole pages in the log are ten times the rows, but cutting them saved no CPU.
The cost is the commit: a row takes 180 µs when batches merge, and 300 when they do not.

**Marked rows never committed by themselves** in a table with purposes, as the ceiling lacked the mark. Each failed once and then took a transaction. Only a tenth of the fleet under consent showed it, where every swipe is marked.

**Each sender keeps its categories.** So a `BatchWriter` now merges batches whatever their categories. The statement is checked under the label of all, and each row is written under its own sender's.
If the label of all is forbidden, no block is recorded, and the batches go again by categories and then alone. A plain JDBC batch still has one label, as its entries fail together and nobody tries again.
A sender did not gain the sources of the columns that it filled, as it does with a single write. It [now does](bugs/writer-keeps-no-source.md).

**Instructions in the server,** by callgrind on a single-user PostgreSQL 15, in thousands. They leave out the protocol, TLS and the kernel, which are most of a real statement.

| | Insert | Upsert | Each of 50 upserts |
| --- | --- | --- | --- |
| Plain | 66 | 82 | 21 |
| With the triggers' conditions | 118 | 141 | |
| And the join of labels | | 171 | |
| And `RETURNING` with its checks | | 257 | 44 |
| And the uptime | 257 | 308 | |
| And `lock_timeout`, which a piped write now leaves to its session | | 318 | |
| Equal labels skip the join, as they now do in a batch | | | 39 |
| Not built: the triggers' condition declared immutable | | 3 more | 7 less |
| Not built: reading the uptime with no `SET` or handler | 15 less | 15 less | |
| Not built: the last checks spelt out for an insert | 40 less | | |

Where writes share commits, this work is most of the server's. So only the last write of a shared commit now reads the uptime. With `PipelineThroughput 32 3` on a busy machine, an insert took the server 2.9 times the plain CPU before, in two runs, and 2.0 after, in two.
That includes leaving out `lock_timeout`. With only that change, one run on quiet cores gave 3.0.

The triggers alone add 70% to the executor's work, so 1.15 times the server's CPU stays out of reach. The first two that were not built need a new format of the schema, and the third gives the deadline's rule a second home.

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
