# A restore forgot later names, and the labels and sources under them

Also restore-after-swap-leaks, which an independent tester (a model) found. The developers (models) found the rest by reading.

**How it showed.** A column was renamed and then classified. A backup from before that brought it back with no source. And after a table was rebuilt and swapped in under the old name, a restore left its later labels on no table.

**Cause.** Only the database knew of renamings, and the control plane files labels under a table's first name.

**Fix.** A guard registers a renamed table's names in the control plane before it uses the table, and so does `sql enrol`. A takeover that distrusts the rows, and an enrolment, bring them back. A label goes to every table that has had any of those names.

**What was wrong on the way.** The first test moved the source from the old name to the new. The policy refuses that, so only what is classified after the renaming was at risk.

**Left.** A renaming that no guard and no `sql enrol` has met is not registered.

**Cost.** Each guard makes one commit of the roots for each such name. A restored column whose old name is in no source is refused until it is listed.

**Test.** `RestoredTablesTest.aDatabaseFromBeforeARenamingGetsTheSourcesOfTheLaterName`, `soDoesATableThatIsEnrolledAfterTheLossOfTheSchema` and `aTableGetsTheLabelOfOneThatTookItsNameAfterTheDump`. All failed when no names were recalled. The finder's script now passes.
