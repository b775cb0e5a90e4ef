# Tombstones: one for each key, and a bit that inserts read without a snapshot

## The problems

Tombstones were filed by the first key column alone. With the key (member, other), two transactions that deleted different rows
deadlocked. Under REPEATABLE READ an insert locked its member's tombstone too: eight threads made 37 commits where plain PostgreSQL
made 28,443.

Every insert also called a PL/pgSQL function to look for a tombstone, on a new snapshot, even in a table that never had a delete. That
was the database's largest added cost on the main job.

## Skipping the look

The hard case is an insert that waits for a table's first delete. It was planned and started when there were no tombstones, and it must
still take that one in. Options that I thought through and did not build:

| Option | Why not |
| --- | --- |
| Leave the call out of the SQL, and change the stamp at the first delete | The delete must wait under a table lock for all running inserts, which can be waiting for its own row locks. The new stamp fails its own transaction, and every other open one. |
| The same by invalidating only that table's plans | No failed transactions, but the same wait |
| A subquery in RETURNING | It has the statement's snapshot, from before the delete committed |
| Have reads join tombstones, and inserts never | Moves the cost to every lookup |

A sequence is the one thing in PostgreSQL that is durable, replicated, and read with no snapshot and no lock that a writer holds. So each
table has a bit in one of 32 sequences. A delete sets it before it commits. An insert reads it after its row is in the index, which is
after any delete of that key has committed. The planner reduces the test to one built-in call. Nothing waits, no stamp changes, and guards
of format 1 gain too, since they call the same functions. A sequence for each table would be 25,000 more files. Tables beyond 2,016 share
bits, which costs them only the look.

The server's CPU for one auto-committed insert through the real guard, from `/proc/PID/schedstat`. Median and range of nine rounds
of 3,000, with the three kinds in turn and the two formats side by side. PostgreSQL 15, `synchronous_commit` off, load average 60 on 32 cores:

| µs | Plain | Table that never had a delete | Table that had one |
| --- | --- | --- | --- |
| Format 1 | 41.0 (22 to 66) | 58.4 (46 to 88) | 55.9 (51 to 99) |
| Format 2 | 38.2 (29 to 56) | 40.7 (35 to 64) | 56.9 (40 to 98) |

So the added cost fell from about 17 µs to about 3, which is within the noise. This is a hot loop. I did not measure it on the main job, where caches are colder.

## One tombstone for each key

The primary key of a tombstone is now the table, the first key column, and `hash_record_extended` of the whole key. That is each type's own
hash, so `1.0` and `1.00` agree. Ranges still find tombstones by the first column. They now read one for each deleted row, where they read one for
each member: that is the price.

I first thought of tombstones with no unique index, which could never conflict. But an insert on an old snapshot cannot see a newer tombstone, and
only a unique index can tell it that one exists. It asks by an upsert that it then undoes. A query would tie serializable transactions
together through the index's pages. A table without a key has no such inserts, so its tombstones go under random numbers.

The same eight threads now made 13,248 commits in 6 s with no error, against 15,425 on plain PostgreSQL, in one run on a busy machine.

## Mixed fleets

A guard of format 1 reads a slot's tombstone with a scalar subquery, which fails on two rows. So while `pmesh.state` lists format 1, the functions
file every key under 0. They read that row with `FOR KEY SHARE`, so closing waits for each transaction that has done so, and one with an older
snapshot fails to serialize.

With the released jars against a live database: an old guard ran through the migration, and beside a new one until the database was closed. They made
1,677 and 1,659 rounds of insert, delete, read and insert again, with no error and no weakened label.
