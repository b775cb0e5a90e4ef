# disabled-triggers-drop-declared-label

**Found by** an independent tester (a model).

**How it showed.** With no superuser, a backfill under `DISABLE TRIGGER USER` lost its declared `religion`.

**Cause.** That switches off the mesh's triggers too. Guards never looked, and enrolment switched them on in silence.

**Fix.** `ENABLE TRIGGER` does not make them fire always again, so the catalog keeps the evidence. Whoever meets it first has the table read under its high-water label, which has all that was declared. With no declaration, its columns also wait for a vouch.

**Cost.** The whole table takes the label, also under `--only-rows`.

**Test.** `DepartingRowsTest.aBackfillWithTheTriggersOffHasItsDeclaredLabel` and `anUndeclaredBackfillWithTheTriggersOffWaitsForAVouch`.
