# Writes past the guard declare their label

## The problem

A superuser's write had whatever label it put in `pmesh_label`, and an `UPDATE` kept the old one. So after `UPDATE members SET city = faith`, ads read faiths.
Triggers had come to guess what such a write had read: `take_along` from the transaction's locks, and `borrow_sources` from the statement's text and like-named columns.
Each round of testing found another copy that they missed ([one](bugs/data-only-move-leaks.md), [two](bugs/indirect-copy-drops-sources.md)), and their false guesses could not be undone.
A trigger is not told what a statement read, and a file or a second transaction leaves no trace at all.

## The rule

An insert, update or delete by any role but the guard's fails, unless the session names a row of `pmesh.declarations` for that table. Only `Loader` and `Correction` make such rows, and both write to the audit first.
Both guesses are deleted. `TRUNCATE` needs no declaration: it reads nothing, and puts the table under its high-water label.

These choices were weighed on paper, unless a number is given.

| Question | Not taken | Taken |
| --- | --- | --- |
| Where the declaration lives | The label in a setting. Anyone would type that `SET` and skip the audit, as they could with `pmesh.loading`. | A row, named by a random id in a setting. `PGOPTIONS` carries that into psql and every worker of `pg_restore`. |
| When it ends | After a time, which fails long loads and outlives short ones | With the session that made it, so a killed command leaves nothing open |
| What gains the label | Only the written rows. `DELETE ... WHERE faith = 'sikh'` then shows in the rows that are left. | The whole table, unless the operator states `--only-rows` |
| When the table gains it | At the first write. The operator's transaction would hold the lock that guards need to raise a label. | At the declaration, even if the program then writes nothing |
| How an updated row gets it | A `BEFORE UPDATE` trigger. PostgreSQL locks the row for one even if its condition is false, which guards would pay for. | An `AFTER UPDATE` trigger that writes the row again if it must |
| How an inserted row gets it | A column default, which would open the table if the trigger were dropped | A third trigger, `BEFORE INSERT` |

`take_back` stays, for rows that come with a label of their own. It guesses nothing about what was read, and an operator cannot know how far a dumped row rose after the dump.
Rows with no label are new, so a seed row no longer closes a table that has tombstones.

A table that is not enrolled has no trigger. Its rows take the source that its owners approve. That left one way round: rebuild `members` with `faith` under a new name, and enrol it under the old source.
The columns that its namesake lacked now count as added, and need sources.

Table triggers and a table of declarations need only an owner's rights. [So does the rest](no-superuser.md).

## Cost

The server's CPU time in a loop of single-row statements as the guard's role, three runs of 20,000, on PostgreSQL 15 and a busy machine:

| | 87e1fe6a | Now |
| --- | --- | --- |
| Insert | 12.2 to 15.5 µs | 9.8 to 11.3 |
| Upsert of a row that is there | 16.4 to 20.7 µs | 15.9 to 20.0 |
| Enrolling a table | 4.2 to 4.9 ms | 4.2 to 4.5 |

An upsert meets one more trigger, but the row triggers' condition is half as long.
