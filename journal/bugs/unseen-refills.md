# Some refills of a column went unseen

**Found by** reasoning about [shapes](../table-shapes.md).

**How it showed.** With no event triggers, `ALTER city TYPE text USING faith` left `city` open to ads: (a) in a table with no TOAST table, if the column's grants changed too or its lazy default had been dropped;
(b) after a dump's restore, before a guard or enrolment had met the table.

**Cause.** (a) Guesses told a refill from `VACUUM FULL`, and took doubt for innocence. (b) Versions were compared only while the table had its recorded id.

**Fix.** (a) The guesses are deleted, and doubt refuses the column. The label's column gives each table a TOAST table unless its storage is set to `PLAIN`, so this is rare.
(b) A restored table is compared with its own making: its TOAST table and the column's row must be no younger than it is.

**What that left.** A dump that was taken after a refill, and before anything had met the table, was the same as one of a table that was never refilled but for the column's values.

**The second fix.** The refill's own transaction records it, so no dump can come in between. PostgreSQL makes a column's statistics objects anew when it retypes the column, from their text, and to parse an array of a domain runs the domain's check.
So with no event triggers each column has such an object, in the schema `pmesh`. The check queues a deferred trigger, which follows the table at the commit as an event trigger would have.
Writes evaluate nothing, and `ANALYZE` passes over the objects.

These were reasoned through, and not built:

| Option | Why not |
| --- | --- |
| Mark each column with `SET COMPRESSION`, which a dump keeps and a retyping resets | Numbers, dates and booleans cannot have it, and it overrides the owner's choice |
| A row policy on a table in `pmesh` that hides a refilled column's row, so that the dump itself compares | A superuser's dump skips policies. A plain `pg_dump` of a database whose tables are all open would fail. |
| Store, as a `regclass`, an object that a refill replaces, so that a dump prints it differently | Those are indexes and TOAST tables, whose names do not exist when a restore loads the rows |
| A statistics target, which a retyping resets | A dump of one table has no statistics objects |
| Forbid retyping, by a trigger that names all columns | It also forbids `DROP COLUMN` |
| Refuse every column after each restore | No innocent restore would serve until each column was vouched for |

**Test.** `UnseenChangesTest.andInOneThatHasNoToastTable` and `OwnersRecoveryTest.aColumnThatIsRefilledAfterARestoreIsRefusedThoughNobodyEnrolled` failed without the first fix. `aDumpRightAfterARefillDoesNotHideIt` tests the second.
