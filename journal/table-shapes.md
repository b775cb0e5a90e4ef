# Each table's shape is recorded

## The problem

What a migration had done was inferred from side effects: a name that went and one that came were a renaming, and a key's index with a young `xmin` was a new key.
The first missed [swapped names](bugs/event-triggers-off.md), and the second [took every rewrite for a new key](bugs/retype-closes-table.md).

## The design

`pmesh.shapes` has each table's columns by number, their types and its key. `pmesh.follow` compares that with the catalog, at the end of a command, at enrolment, or when a guard meets the table, so seen and unseen changes have one rule.

| Difficulty | Answer |
| --- | --- |
| A dump renumbers columns | It keeps their order. Numbers count only while the table has its id and its gaps. |
| `ALTER city TYPE text USING faith` changes no name or type | It makes a new file and a new version of the column's catalog row |
| `VACUUM FULL` makes a new file too, and `GRANT` or a lazy default a new version | Those keep the TOAST table. Without one, the column is refused. |
| After a restore, no id or version is as recorded | A TOAST table that is younger than its table shows a rewrite, and a column's row that is younger shows which |

Not taken: a check or an index over all columns, which PostgreSQL would make anew at each retyping. Every write would pay for it. A policy that names all columns would forbid retyping altogether.

Statements compared shapes too, until they got [fingerprints of their own](no-superuser.md). Comparing whole shapes took 75 to 136 µs of CPU a table. With a fingerprint first it takes 34 to 50, and a kept plan pays nothing.
A repeated enrolment went from 61 to 135 µs a table, and the doctor from 53 to 147. All were measured once, on PostgreSQL 15 and a busy machine.

## With no event triggers

A retyping is followed when it commits, [through a statistics object](bugs/unseen-refills.md), so that no dump hides a refill.
