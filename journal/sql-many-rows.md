# Statements over many rows

## The problem

Each row of a large statement paid what a statement of one row does. `sql.BulkBenchmark` times four such statements beside plain PostgreSQL.

These are its ratios of times for 300,000 rows, on 12 cores of a busy machine, one for each run. Plain and guarded turns alternate, but old and new did not.

| Statement | Before | After | Goal |
| --- | --- | --- | --- |
| Append through the engine | 10.4 | 1.80; 1.96 | 1.5 |
| Delete | 35 | 5.83; 5.86 | 1.18 |
| Aggregate through the engine | 2.1 | 1.32; 1.24 | 1.5 |
| Export through the engine | 6.6 | 3.26; 4.09 | 1.5 |

## Appends

`INSERT ... SELECT` labels the keys that it leaves free, which set the table's bits, so each of its own rows then looked for a tombstone in a function. But no tombstone is above the high-water label.
If the rows' label covers that, they skip the look. The statement asks again after its last row, and fails to be run again only if a tombstone with more has come meanwhile.
Integer keys are now listed without JSON, and their size is summed without a window. These were not timed apart. What is left is each row's `RETURNING`, its key and the trigger's condition.

## Deletes

Rows with one label get their tombstones by one insert, and one by one only if some key has one already. **The goal is missed, and cannot be met with a tombstone for each key:**
plain PostgreSQL inserts a row into an indexed table in three times what it takes to delete one. Giving the whole table the label would be free, but would close its other rows, which `pmesh sql prune` leaves to an operator.

## Aggregates through the engine

PostgreSQL gives no parallel workers to a query whose rows are fetched in portions, and the engine must not fetch a result of unknown size whole.
If the server's plan is parallel and expects at most 2,000 rows, the guard asks for it whole, under a limit on rows and on their size. If that cuts anything, it runs the query again in portions.
Trying without the plan would have doubled the time of every large `GROUP BY`.

## Exports

Values went from bytes to text and back, each through a proxy. The engine now takes a chunk of rows as the driver's bytes. **The goal is missed.** By its profile, the session's thread and TLS each take at least as long as all of a plain `COPY`, and they take turns with the server.
Not built: relaying the server's own `COPY`, which would run beside them. The probe would then need another connection, as it must follow the query's snapshot and precede its first row.

## Loads

`COPY FROM` took 28 times as long as plain, for 200,000 rows on a busy machine. The engine bound each value with its type's name, and the guard has no array for `text`, so each row was a statement.
Values now go untyped, 4,000 rows at a time, and a field with no escape skips the patterns. Three runs then gave 4.6, 5.7 and 5.2, and the parts were not timed apart.
**The goal of 1.5 is missed.** The server's insert, with its triggers' conditions and its list of keys, is 57% of the time, and the engine takes turns with it.

## Small batches

In auto-commit mode, a combined batch of fewer than 200 is [one statement](one-statement.md). In a transaction, its savepoint now shares its round trip, so a batch of 8 is combined too. Only a transaction's first 32 are, since the server keeps track of 64 subtransactions.

At first the former did not count as a hit. Rare misses then added up until most batches ran entry by entry, at 0.52 of plain. Only the benchmark showed it.
