# Ordinary SQL

## The problem

Of the 306 tables of Camunda, Synapse, OpenStreetMap, Miniflux, crates.io and Pagila, 265 could be written. Triggers and cascades stopped most of the rest. `MERGE`, writes inside `WITH`, `SKIP LOCKED`, partitions and advisory locks were refused.

## The rule

Where rows cannot be labelled, their table is. The floor was there already, for writes with no key range. `Effects` follows triggers and foreign keys to a fixed point, and finds what has a say in each table that they write.
It is kept for each table: with one label for the statement, deleting a member would give her swipes the label of her conversations.

| Form | Why the rule alone would not do | What it has |
| --- | --- | --- |
| A trigger such as `updated_at` | Most tables have one, and would lose their rows' labels | The columns that it reads join the statement's. It stays one statement. |
| `ON DELETE CASCADE` | The first delete of a member would close every child table | A statement trigger on the child lists the deleted keys, and the guard leaves their tombstones |
| `SKIP LOCKED`, advisory locks | They write nothing | The label of a conflict |
| A lookup by a unique column | It had the table's label | The row's, from the same snapshot. A miss keeps the table's, as any row may have had the value. |

## Options, weighed on paper

| Option | Why not |
| --- | --- |
| Ask the server afterwards what was used, as for observing services | It cannot name columns, an error would have every category, and its query reads all of `pg_class` |
| Label children before the delete | A parent and child that are inserted in between would go unlabelled |
| Row triggers on every table that label indirect writes | Every write would pay. Rows that a trigger leaves alone need the floor anyway. |
| Keys for partitioned tables | Dropping or detaching a partition leaves no tombstones |

**A label's own update fires triggers.** I had not expected that. It would count a version twice, or write an audit row for a rollback. `session_replication_role` needs a superuser.
Putting the label on the key's tombstone races with a writer who waits for the row, since that one's snapshot lacks the tombstone. So each `UPDATE` trigger gets a condition.
It names only built-in functions, or dropping the schema `pmesh` would drop the user's triggers.

**The two-world test found a leak** in its first 24 seeds with these forms: a `MERGE`'s count lacked the label of what a trigger read before it skipped the row.
After the fix, 39 seeds with 53,741 statements found nothing. They answer 30% of the statements of ads, where the other seeds must reach 35%, so the command still reports shortfalls for them. Whole tables close sooner, which is the price of the rule.

## Result

Each schema was loaded into PostgreSQL 18 and enrolled, and `UnusableTables` was asked about inserts, updates and deletes. Three tables that need PostGIS or pgvector could not be made, and are not among the 306.

| | Writable |
| --- | --- |
| Before | 265 (87%) |
| With no `pure_functions` | 294 (96%) |
| With the three that enrolment names for crates.io | 305 (99.7%) |

That is the analysis. Writes were run only on crates.io, where five tables with triggers, and a cascade through them, gave what was expected.

The last has a trigger with `NOTIFY`, whose listeners nothing checks. One more table has a column of `ltree`, which no statement can name.
