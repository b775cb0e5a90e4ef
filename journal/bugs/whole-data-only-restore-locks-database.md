# A dump of all data locked the database for good

Found by an independent tester (a model).

**How it showed.** After a `--data-only` restore that included the schema `pmesh`, guards and `sql enrol` failed with 55000. Deleting the doubled row by hand let a deleted key come back as public.

**Cause.** The restore doubled the row of `pmesh.state`, and set back the sequences that number tokens and say which tables have tombstones.

**Fix.** `sql enrol` mends the sequences, and then removes the later row. Until then guards refuse the database and name that command. A trigger on `pmesh.state` makes running guards look at once.

**Not taken.** A unique key would have kept the database open, with the sequences set back.

**Cost.** One look at the tombstones for each table at `sql enrol`. Enrolling before the restore has ended opens the database too early.

**Test.** `RestoredTablesTest.enrolmentMendsWhatADumpOfAllDataDoesToItsOwnSchema`.
It was not run without the fix. The finder's script now passes.
