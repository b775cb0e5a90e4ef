# The guard's slow paths

## Problem

Five costs of the JDBC guard stood out, beside plain JDBC: the union of labels in an upsert, the rows' labels in a wide join, a large batch in a
transaction, a page of a wide range, and a copy from a row whose label keeps rising.

I measured each with a harness that was not committed: one connection, PostgreSQL 18.6 with TLS, on a virtual machine with 8 cores of an AMD EPYC.
Plain and guarded turns alternate, and the old and the new code ran in turns. Each cell lists all runs.

| | Before | After |
| --- | --- | --- |
| `BETWEEN` over 2M keys with `LIMIT 10`, ms; plain takes 0.2 to 1.2 | 1,018; 1,212; 1,494 | 0.6; 0.9 |
| A 20-way join of 50 rows, time over plain | 1.15; 1.20; 1.20 | 1.14; 1.10 |
| 20,000 inserts as a batch in a transaction, time over plain | 2.0; 1.9; 2.2 | 0.63; 0.65 |
| The same with updates | 1.7; 1.9; 1.7 | 0.89; 1.02 |
| Copies from a row that gains 1,000 categories one by one, failed of all | 65 of 74; 73 of 103; 72 of 91 | 0 of 177; 0 of 206 |

The batch beats plain JDBC only because the guard combines it, which a plain program could do too.

## A range whose table the policy covers

If a table's source already gives all that was ever written to it, its rows' labels add nothing. The guard's copy of the high-water label is a lower bound,
so it only suggests that. The label is read after the query, in the same round trip. If it has risen, the rows' labels follow in a second trip, so the result's
label is always what it would have been. A transaction that has written does not take this path, as its snapshot can be older than the rise for its own rows.

The first version had a subquery for each table, and the join stayed at 1.19 and 1.20. One scan for all tables gave 1.21 and 1.11, and then the figures above. So the join gains little, and
within the noise. The page gains everything. A page of a table whose rows have labels of their own still reads all in its range.

## The union of two labels

An update of a row whose label rises, in µs over the same update with no rise. Each is the best of seven turns, for labels of 3, 8 and 20 parts:

| Union | Two runs | |
| --- | --- | --- |
| A sorting query in a function, as before | 24, 31, 5; 20, 19, 32 | |
| A loop of plain expressions that appends the new parts | 5, 9, 6; 11, -5, -2 | Chosen |
| Concatenation by built-in operators | 0, 4, -3; 8, -5, 9 | Repeats parts, so rows grow and it needs a cap |

The last two differ by less than the noise. Appending also keeps the order of the rises, which [permitted rows](rows-left-alone.md) need. With its check for
that, an upsert's union took 1, 16 and 10 µs in a later run where the old one took 18, 32 and 41. The effect on the main job was not measured.

## A large batch in a transaction

[Combining a batch](sql-batches.md) needs a way back, so it had been kept to auto-commit mode: a savepoint for each batch would fill the server's cache of
subtransactions. One for each 4,000 entries of a large batch does not. The statement also returns the keys that the commit may have to label.

## A copy whose input rises

The guard reads the inputs' labels, writes, and reads them again. If they had risen it ran the statement again, six times at most. But the second reading covers
all that the statement saw, so the rows just written can take it, by key, in the same transaction. Listing keys is not free for a large copy, so in auto-commit mode a
statement does so only after its first such rise. A table without a key still runs again, since an update would move the rows that it names by their place.
