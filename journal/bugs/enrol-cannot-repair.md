# Enrolment could not mend a database without its event triggers

Found by an independent tester (a model).

**How it showed.** After a restore by schema, `sql enrol` failed with an error that named itself as the cure.

**Cause.** The scripts ran only if the schema was absent or of an earlier format.

**Fix.** `Scripts.repair` runs them again if a trigger or the grants are missing. If a trigger was, every table is floored at its high-water label, as changes may have gone unseen. A restore that has not reached its keys is refused.

**Cost.** Those floors stay until corrected.

**Test.** `RestoredTablesTest.enrolmentMendsADumpThatLacksTheEventTriggersOrTheGrants` and `aRestoreThatWasCutShortIsNotEnrolled`.
