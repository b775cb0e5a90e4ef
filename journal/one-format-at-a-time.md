# A database serves one format

## The problem

Guards of formats 1 and 2 shared a database until `pmesh sql close`. That kept one tombstone for each first key value, hid triggers by editing `pg_trigger`, marked sessions with advisory locks,
and let stock clients in. Old guards still missed the labels of free keys, and [some valid transactions never committed](bugs/format-1-orders-never-commit.md). No schema can make an old guard apply a new rule.

## The design

Format 3 has one migration from formats 1 and 2. Its first transaction replaces the functions, which stops old guards. It then locks each table, which waits for their open transactions,
and sets the version last, which lets new guards in. So it can be cut short and run again, and it is safe even if an operator forgot to stop a service. The price is an outage from the stop of the old services to the start of the new.

| How to turn old programs away | Outcome |
| --- | --- |
| Only raise the version | Release 0.2 looks for `borrow_sources` before it looks at the version. It would say "an earlier format", and its `enrol` or `up` would put the old functions back. |
| Keep those functions as stubs | Code for old programs, and their `enrol` still runs its repairs first |
| Rename `pmesh.state`, which every release reads first, and leave a view that raises an error | Chosen. The table keeps its id, so guards take the migration for no restore. |

The view broke `pg_restore --clean` of an old dump, which drops `pmesh.state` as a table. An empty table in its place failed too, since the renamed one still used a function of the dump. The event trigger for such dumps now renames it back.
This release refuses a later version before it changes anything.

Tombstones of format 1 stand for a whole first key value. They needed a flag that each insert after a delete read. They now set the table's bit for tombstones of many keys.

`EnrolledSampleTest` migrates dumps of format 1, of format 2, and of format 2 as 87e1fe6a left it, and compares every object with a new database's.
