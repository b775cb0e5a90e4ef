# Migrations that no event trigger sees

**Found by** an independent tester (a model). It was also reported as event-triggers-off-passes-doctor, which is the same bug.

**How it showed.** On PostgreSQL 17, a session set `event_triggers = off` and renamed `faith`. Once the policy listed the new name, the column was read without `religion`, and `doctor` passed.

**Cause.** Only event triggers record former names and change the stamp, and that setting stops even those that are enabled `ALWAYS`. An [earlier fix](truncate-on-old-snapshot.md) found only a stored setting.

**Fix.** A guard that loads a table compares its recorded names with the catalog, and refuses it if its name is new or a column's is gone. `doctor` fails for the same, and `pmesh sql enrol` catches up as it does after `session_replication_role`.
A later, ordinary migration of the table used to wipe that evidence. It now takes a name that went for a renaming.

**Cost.** A dropped column looks like one whose name another has taken. So after an unseen drop, every column of the table gets its sources.

**Test.** In `UnseenChangesTest`, `aColumnThatWasRenamedUnseen...`, `soIsATable` and `aLaterMigrationDoesNotHide...`. They use the setting where the server has it, and otherwise switch the triggers off and on in the catalog. On PostgreSQL 18 all three failed without the fix. They pass with it on 15 and 18.

## Shapes in place of names

Comparing names could not find a column that took another's name, a `USING` that read another column or a changed key, and a guard that had loaded the table did not look again.
Each table's [shape](../table-shapes.md) is now recorded, and compared whenever the server plans a guarded statement. That entry also says what stays unseen. A view that is renamed unseen is no different from a new one.

**Test.** `UnseenChangesTest`, on PostgreSQL 15 and 18. Its refills and its changed key go unnoticed at 87e1fe6a.

## Triggers, defaults, functions and views

**How it showed.** Shapes covered only names, columns and keys. A running guard kept inserting into a table whose new trigger copied a faith into each row, and kept calling a function that now read one.
A transaction with one snapshot also missed swapped columns, and a `USING` that read another table got only its own table's sources.

**Fix.** Guards [no longer rely on event triggers](../no-superuser.md). Each statement carries fingerprints of all that its guard read. A column that was filled unseen is refused until an operator vouches for it, and so is a renamed view until it is made anew.

**Test.** `UnseenChangeTest`, on PostgreSQL 14, 15 and 18. On 18, its 13 new cases fail at c989eea8.
