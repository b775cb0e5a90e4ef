# Loading many tables took quadratic time

**How it showed.** A shard of 7,500 tables had not loaded after 190 s. Each server process had 550 MB.

**Cause.** PL/pgSQL compiles a trigger's function anew for each trigger, and keeps a plan for each of its expressions. Every `ANALYZE` then has each session go through all of them.
My first guess, a bad plan for the declarations, was wrong.

**Fix.** The trigger's function only calls an ordinary one, which is compiled once. The stand-in's loader also takes a new connection for each 100 tables, which was not timed.

| One session copies a row into each of 1,500 tables and analyses it, once | Server's CPU | Memory |
| --- | --- | --- |
| Before | 85 s | 637 MB |
| With the short function | 8.5 s | 116 MB |

It has no test. The time still grows with the square, at a tenth of the rate.

## Each row read every table's entry

A rehearsal's shard with 25,000 tables took 294 s. PostgreSQL's statistics of functions put 398 of 495 s of its triggers' time in `note_arrival`, at 260 µs a row.
It asked whether the table had an entry yet, and the plan for that read the entries of all tables. It now looks up one. `DeclaredWritesTest` counts the entries that 100 rows read beside 2,000 others: 200,099 before, and under 1,000 now.

What is left of that load: 85 s to make and enrol the tables on 8 cores, and about 50 s in which one connection checks them all before the declaration.
