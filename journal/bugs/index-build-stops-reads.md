# index-build-stops-reads

**Found by** an independent tester (a model).

**How it showed.** With no superuser, a table served nothing while an index was built concurrently on a column that no guard had met.

**Cause.** The first guard comments on the table and wires the column. Both need the lock that the build holds.

**Fix.** A guard leaves both undone while another session holds that lock. The next enrolment, or guard that loads the table, does them.

**Cost.** After a restore of a dump from in between, that column needs a vouch. A guard still waits for an autovacuum against wraparound.

**Test.** `DumpedMigrationsTest.aTableServesWhileAnIndexIsBuiltOnItsNewColumn`.
