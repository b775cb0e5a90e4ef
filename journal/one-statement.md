# One statement for one key

## The problem

A write took three round trips and four or five statements, and a lookup two statements. With the agent on, they ran at about half of plain JDBC. In a large fleet SQL failed first, as each round trip keeps a connection.

Both once had a short path. That for writes [reported committed writes as blocked](bugs/blocked-write-applied.md) and [committed after a fence](bugs/commit-after-fence.md). That for lookups [missed a floor](bugs/stale-floor.md).

## A write carries its assumptions

It fails with no effect unless each holds, and the guard then runs it in a transaction as before. So the short path never blocks or refuses, and those rules have one home.

| Assumption | How | Weighed and not built |
| --- | --- | --- |
| The row's label passes every later check | A ceiling: as much of the high-water label as the table and the service may hold | The writer's own label. Most rows are above it |
| The policy still allows that | The ceiling stays in flight, and the server checks a deadline last. Also for carriers, which the old path left out | Holding up every new policy. A stalled standby would stall all tightenings |
| It does not wait for a row | It sets `lock_timeout` to 50 ms for its own transaction | 1 ms, which would send a busy key's writes to the path that holds locks longest. A session's setting would outlive the transaction |
| Nothing waits after the last check | With a foreign key, an empty delete at the statement's end fires a trigger after the keys' own | A second statement. The driver may put a Sync, and so a commit, between two |

The server locks the table before the statement can set anything. So the deadline is also never more than a second away, and a write that has waited for a migration gives way.
That makes a timeout safe too. A commit must [not be cancelled](bugs/K6.md), but a statement that still waits for a lock after a second can no longer commit. The guard asks that over its spare connection, and else cuts the connection.

If the lease lapses or the policy tightens while a commit waits for its standby, the count is withheld with `PM100`, which says that the write stands.

## A lookup returns its labels

The query is joined to one empty row, so an absent key has a row to carry its labels too. Tombstones and the floor are read only if the table's bit is set.
The bits are in sequences, which have no snapshots, and a trigger sets them before a floor rises. A lookup never gives way, so it also serves in transactions.

A range or a join does the same if it has a row for each key and no bit is set. Otherwise its probe follows in a second round trip, and its next 32 runs do not try.

## What each part costs the server

Bare SQL from pgbench on PostgreSQL 15, with no `fsync` or TLS. All forms ran at once at 400 a second each, so caches were cold, as under the main job. CPU in µs, from one run on a busy machine:

| Form | µs |
| --- | --- |
| Plain insert | 80 |
| With only the conditions of the three triggers against writes past the guard, as they then were | 104 |
| With only `RETURNING`; and the look at the bit | 89; 92 |
| With only `lock_timeout` | 92 |
| With `RETURNING`, deadline and ceiling: in a function; spelt out | 108; 99 |
| All of it | 132 |
| Plain upsert; with the join of labels | 97; 108 |
| Plain lookup; with its label; joined to the empty row | 76; 81; 87 |
| The same in a table that has had a delete, by a function | 162 |

So **a tenth more than plain is out of reach for a write**: `RETURNING` alone is that, and the triggers twice as much. The checks stayed in a function, since spelling them out would evaluate a label with side effects twice.

In a tight loop I had measured 18 µs for the last row, and 12 for a subquery, and chose the function. Cold, it is 86. So once a lookup has seen the bit, it first looks for a tombstone by a subquery.
Having that subquery always would cost every other table 7 µs in a tight loop.

## Results

`jdbc.JdbcThroughput 200 4 7` with the agent on, on 12 cores of a busy machine. Plain and guarded turns alternate. Each column is one run, and old and new did not alternate. The main job was not timed for this change alone.

| Statement | Throughput over plain: before | After | PostgreSQL's CPU over plain: before | After | µs that the client adds: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Lookup | 0.53 | 0.95 | 2.1 | 1.09 | 23 | 1 |
| Of an absent key | 0.51 | 0.80 | 2.2 | 1.2 | 17 | 5 |
| In a table that has had a delete | | 0.76 | | 1.3 | | 6 |
| Insert | 0.62 | 0.86 | 2.1 | 1.4 | 144 | 12 |
| Upsert | 0.55 | 0.82 | 2.3 | 1.4 | 199 | 8 |
| Update | 0.56 | 0.83 | 2.6 | 1.6 | 431 | 20 |
| Upsert and delete | | 0.73 | | 2.4 | | 90 |
| Batch of 32 upserts | 0.69 | 0.87 | 1.5 | 1.2 | 319 | 34 |
| Of 32 updates in a transaction | 0.55 | 0.81 | 2.2 | 1.3 | 334 | 89 |
| Join of 2 | 0.43 | 0.59 | 2.6 | 1.7 | 20 | 17 |
| Of 20 | 0.60 | 0.81 | 1.7 | 1.2 | 181 | 108 |
| A new one of 20 each time | | 0.49 | | 1.6 | | 2,637 |

Two runs of nearly the same code gave 0.80 and 0.93 for a lookup, with 1.18 and 1.10 for the server. One gave 0.70 for the join of 2, and 0.63 for the new one.

## Tests

`RoundTripsTest` counts, and `OneStatementTest` has the fence and the outcomes. `TwoWorldsByKeyTest` plays seeds of mostly such statements, half of them on tables with purposes. It first ran on the old path, with no finding.
