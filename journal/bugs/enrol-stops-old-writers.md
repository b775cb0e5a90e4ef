# Enrolment stopped the writes of services that were not yet upgraded

Found by an independent tester (a model).

**How it showed.** After the new `sql enrol`, guards of 175101c refused every write: "it has a trigger".

**Cause.** The fix of [K61](K61.md) took those guards for format 1, which they are not.

**Fix.** The trigger is marked as internal in `pg_trigger`, and all guards pass over those. Adding it only at `sql close` would have left tables unwatched until then.

**Cost.** It writes PostgreSQL's catalog directly. Dumps leave the trigger out, so after a restore it is missing until `sql enrol`, and `doctor` does not say so.

**Test.** `RestoredTablesTest.noTableHasATriggerThatAnEarlierGuardWouldRefuse`. It was not run without the fix. The finder's script now passes.
