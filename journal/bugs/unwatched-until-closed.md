# unwatched-until-closed

**Found by** the author of the tables' triggers.

**How it showed.** In an upgraded database, rows that a superuser truncated and copied back before `pmesh sql close` lost the labels that they had gained.

**Cause.** Guards of 175101c write no table that has a trigger, so tables got theirs only when those guards were gone.

**Fix.** Those guards pass over internal triggers. `sql enrol` now makes the triggers at once and marks them so, with an `UPDATE` of `pg_trigger`, and `sql close` replaces them with ordinary ones.
Until then they also exempt guards of format 1, which never switch roles.

**That update is not supported by PostgreSQL.** It was [tried before](enrol-stops-old-writers.md) as the lasting form and taken back, as dumps left the trigger out while `doctor` passed. Now it lasts only
through the upgrade, `doctor` fails throughout, and `sql enrol` puts back what a restore left out. An operator who may not update the catalog gets no triggers until the close.

**Not taken.** No supported way was found. Earlier guards refuse rules, row security and checks that call such functions. Event triggers do not fire for `TRUNCATE`. A foreign key from a table of ours would see a truncation,
and so would a change of the table's file, but neither sees a `DELETE` and a `COPY`. Reading every table under its high-water label until the close would stop the services that the upgrade is meant to keep running.

**Cost.** The two scans and the short lock of each table come at `sql enrol` as well as at `sql close`. Each row that a guard of format 1 writes looks up its role.

**Test.** `EnrolledSampleTest.rowsThatAnOperatorPutsBackBeforeItIsClosedKeepTheirLabels`, for both formats, failed without the fix. `tablesGetTheirTriggersOnlyOnceEarlierGuardsAreGone` holds what earlier guards see.
