# Migrations that no event trigger sees (partly mended)

**Found by** an independent tester (a model). It was also reported as event-triggers-off-passes-doctor, which is the same bug.

**How it showed.** On PostgreSQL 17, a session set `event_triggers = off` and renamed `faith`. Once the policy listed the new name, the column was read without `religion`, and `doctor` passed.

**Cause.** Only event triggers record former names and change the stamp, and that setting stops even those that are enabled `ALWAYS`. An [earlier fix](truncate-on-old-snapshot.md) found only a stored setting.

**Fix.** A guard that loads a table compares its recorded names with the catalog, and refuses it if its name is new or a column's is gone. `doctor` fails for the same, and `pmesh sql enrol` catches up as it does after `session_replication_role`.
A later, ordinary migration of the table used to wipe that evidence. It now takes a name that went for a renaming.

**Cost.** A dropped column looks like one whose name another has taken. So after an unseen drop, every column of the table gets its sources.

**Test.** In `RestoredTablesTest`, `aColumnThatWasRenamedUnseen...`, `soIsATable` and `aLaterMigrationDoesNotHide...`. They use the setting where the server has it, and otherwise switch the triggers off and on in the catalog. On PostgreSQL 18 all three failed without the fix. They pass with it on 15 and 18. `columnsThatSwappedNamesUnseenKeepTheirSources` shows what is open.

## Still open

Comparing names cannot find a column that took another's name, a `USING` that read another column, a changed key or a renamed view. Columns' numbers would show the first, but they are not recorded, and a dump changes them.
A guard that has already loaded the table does not look again, as the stamp stays. A stamp that depends on the catalog would have to be made for each table of each statement, which changes the schema's format and every guarded statement. It was not built.
A superuser cannot be denied the setting.
