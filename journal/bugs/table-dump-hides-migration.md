# table-dump-hides-migration

**Found by** an independent tester (a model).

**How it showed.** With no superuser, a table was dumped right after `DROP EXPRESSION`. After its restore, ads read what had been generated from `faith`.

**Cause.** A table's dump has only its comment, which did not say what its columns were.

**Fix.** The comment has their order, and which are generated. Enrolment compares that as for new-column-has-no-tripwire. One case needed more, [table-dump-hides-shift](table-dump-hides-shift.md): columns that were added after enrolment are dropped, renamed and added so that each name keeps its place. That dump differs from an innocent one only in its values.

**Cost.** As there.

**Test.** `DumpedMigrationsTest.aDumpDoesNotHideOne`.
