# Each insert of an operator scanned the table

Found by an independent tester (a model).

**How it showed.** A dump with `--inserts` took 1.8 s for 2,000 rows and 24 s for 8,000.

**Cause.** The fix of [data-only-move-leaks](data-only-move-leaks.md) read all labels of the table after each statement.

**Fix.** A row trigger, `pmesh_bypass_row`, looks at each new label. A transition table would be filled for guards' inserts too.

**Cost.** Each row that a guard inserts or updates evaluates one condition, and enrolment makes a second trigger. Neither was measured. Each insert of an operator still reads the table's tombstones.

**Test.** `RestoredTablesTest.anOperatorsInsertReadsNoOtherRow`.
It was not run without the fix. The finder's script now passes, though its load still took 7.2 s against 0.9 s before enrolment.
