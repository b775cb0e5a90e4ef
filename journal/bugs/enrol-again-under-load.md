# Enrolling a restored database under traffic weakened its labels

Found by an independent tester (a model).

**How it showed.** A guard connected between enrolment's first transaction and that of the tables. Rows kept the dump's labels for good.

**Cause.** The takeover judged the restore with no tables, ignored the control plane's labels for tables that it did not find, and was never repeated.

**Fix.** A takeover that finds a loss writes every label into `pmesh.absent`, where a later enrolment finds it (see [table-restore-leaks](table-restore-leaks.md)). An advisory lock orders the two. It also matches tables by their former names: a renamed table gets a new key when it is enrolled again, and lost its label even with no traffic.

**Cost.** Such a takeover waits for an enrolment's open transaction, and is refused after 10 s.

**Test.** `RestoredTablesTest.aSchemaKeepsItsLabelsWhetherAGuardComesBeforeItsTablesAreEnrolledOrAfter`. When a takeover leaves `pmesh.absent` alone and no names are recalled, it finds no block.
