# enrol-stopped-by-the-guard

**Found by** an independent tester (a model).

**How it showed.** Beside a stream of `CREATE INDEX`, `sql enrol` and `doctor` ended six times of six with "stopped by the guard", and named no cure.

**Cause.** `UnusableTables` reads the catalogue under one stamp of the schema, as a guard does. A guard starts again when the stamp has changed; this did not.

**Fix.** It starts again, up to five times, and then says that the schema kept changing and when to try again.

**Cost.** None without a migration. With one that never pauses the commands still fail, although enrolment's work is done.

**Test.** `EnrolmentTest.unusableTablesAreNamedBesideAMigrationUnlessItNeverPauses` forces the order, and failed without the fix.
