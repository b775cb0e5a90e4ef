# Enrolment stopped the writes of services that were not yet upgraded

Found by an independent tester (a model).

**How it showed.** After the new `sql enrol`, guards of 175101c refused every write: "it has a trigger".

**Cause.** The fix of [K61](K61.md) took those guards for format 1, which they are not.

**Fix.** A database that an earlier release enrolled gets the triggers at `sql close`, which refuses while an earlier guard is connected. Guards tell their age by the key of their advisory lock.
`doctor` fails until then, and for each table whose trigger is missing later.

**What was wrong on the way.** The first fix marked the trigger as internal with an `UPDATE` of `pg_trigger`. PostgreSQL does not support that, dumps left the trigger out, and `doctor` did not notice. A tester showed the leak that follows, as missing-trigger-passes-doctor.
No supported statement makes an internal trigger with a function of one's own, and earlier guards refuse rules and row security too.

**Cost.** Between `sql enrol` and `sql close`, a truncation or reload loses labels as it does under release 0.1. Earlier guards cannot write a database that is new or closed. Dropping `pmesh_label` takes `CASCADE`.

**Test.** `EnrolledSampleTest.tablesGetTheirTriggersOnlyOnceEarlierGuardsAreGone`, and in `RestoredTablesTest`, `aDumpHasTheTriggers` and `enrolmentGivesATableTheCommentAndTheTriggerThatItLacks`.
They were not run without the fix. The script of missing-trigger-passes-doctor passes. The one with a real service of 175101c was not run again.
