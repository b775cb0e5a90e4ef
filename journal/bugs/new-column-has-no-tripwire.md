# new-column-has-no-tripwire

**Found by** an independent tester (a model).

**How it showed.** With no superuser, a column was added and refilled from `faith`, and the database dumped at once. After the restore, ads read it.

**Cause.** Only columns that something has met report their retyping, and a restore hides the other signs.

**Fix.** A restored column that the last known layout does not explain, or that has no tripwire, waits for a vouch. If one was dropped, all do, since `DROP city; RENAME faith TO city` leaves the same dump as `DROP faith`.

**Cost.** A dump between a harmless `ADD` or `DROP COLUMN` and the next guard or enrolment needs vouches too.

**Test.** `DumpedMigrationsTest.aDumpDoesNotHideOne`.
