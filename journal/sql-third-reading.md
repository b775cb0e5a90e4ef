# The benchmarks' SQL, and a third reading

## The analytic benchmarks as a test

They had been [tried once](sql-analysis.md) on empty tables. A test needs the texts from a dependency.

| Source | Found |
| --- | --- |
| `io.trino.tpch`, `io.trino.tpcds` | Schemas and row generators, but queries for TPC-H only. Used for the tables |
| Trino's own benchmark queries | Not on Maven Central under the two names that I tried |
| DuckDB's driver | Its jar lacks both extensions, which it would download |
| `net.hydromatic:tpcds` | The official templates, not queries with fixed values. Not tried further |
| The tests jar of Spark SQL | 170 queries of TPC-H, TPC-DS and the Star Schema Benchmark, in 58 MB. Used for the texts |

All 170 agreed with `pg_depend` and with PostgreSQL's results, with no change to the guard. What did fail was PostgreSQL
itself, on Spark's dialect: backquotes, `year(d)`, `INTERVAL 30 days`, subqueries without an alias, a result's name inside an
`ORDER BY` expression, and one renamed column. The test mends those before either side sees the text. Five divided by
zero on small tables, so a few values are adjusted. 48 of the 135 TPC-DS texts still give no rows, and prove only
names, types and columns. None of the dependencies has the Join Order Benchmark.

## The reading

The benchmarks found nothing, as their SQL is large but tame. So I read the analysis, and sent about 190 small, awkward
statements to the guard and to a plain twin. Each fault below has a test that failed before its fix.

| Leak | Fix |
| --- | --- |
| `days JOIN times USING (day) WHERE day < '2020-01-03 12:00'`: the statement compares timestamps, the query for labels dates. The forbidden row itself was delivered | A merged column gives a range only if both sides compare alike. A subquery's types are unknown, so it gives none |
| `id = 2 ^ 53` is a float without naming one, and equals two keys | Only known operators keep a range |
| `setObject(1, 65537, SMALLINT)` sends 1, while the guard counted keys from 65537 | Such a value is not counted |
| "index row size exceeds" tells the length of a forbidden column in the same index | That class of error has all columns |
| A plan's costs follow the table's pages, and so the lengths of a column that it does not name | `EXPLAIN` touches all columns, unless costs are off |
| A column's domain has a default or a check with a function that reads another table | Refused, as on the column itself |

| Wrong answer | Cause |
| --- | --- |
| `GROUP BY id, ROLLUP (n)` gave `n` where null was due, for permitted rows or with a whole row | The guard added `n` to every grouping set |
| `SELECT e FROM jsonb_array_elements(j) e` named its column `coalesce` | The wrapper around a whole row |
| `*` over `unnest` of composites lost columns and sorted by the wrong one. A copy took the second field for its label column | Such a function was taken to have one column. Now an error |
| A domain or an array over `citext` was compared as text | Only the column's own type was looked at |
| `ORDER BY 2` with one result column sorted by the label | |
| `public.t.id` could mean an inner alias `t` | |

Needless failures: `CREATE EXTENSION` in an enrolled database; any call as the first argument of a function in FROM;
`GROUP BY 1` on a key for permitted rows; and `a = $1 OR $1 IS NULL` through the engine, which made two parameters of one.
A use of `$1` that may bound a key still stands alone. Shared, it could take its type from another use, and the query for
labels would not.

My first check for nested types was a recursive query. It raised the estimated cost of looking up a table from 467 to
3,833, which for many wide tables could pass the server's threshold for compiling, so it is three plain look-ups now.
With the check of domains added, the estimate is 1,083.

Of 52 awkward batches, one differed from plain PostgreSQL once they were combined: an update that breaks a unique
column only in the order of its entries succeeded. Such a batch now goes entry by entry.

**Found and left open.** A zone can write a public row, read a faith, and then commit or roll back by it. Closing that
means labelling a transaction's rows again at commit, or blocking every transaction that reads after it writes.

## Partitioned tables stay refused

Two things that the guard relies on fail there, as I checked on PostgreSQL 15. A `ctid` names a row in each partition, so
taking in a tombstone would overwrite other rows' labels; and an upsert cannot return `xmax`. Those are easy to mend. The
rest is not: `ATTACH` brings rows that the high-water label and the control plane do not cover, a detached table loses its
columns' sources, and triggers, grants and `USING` can differ by partition. That needs new event triggers, and so a new
version of the schema `pmesh`. The property tests run no DDL, and would have passed without any of it.
