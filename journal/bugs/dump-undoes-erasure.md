# dump-undoes-erasure

**Found by** an independent tester (a model).

**How it showed.** After `pg_dump`, `pmesh consent erase 5`, `pg_restore` and `pmesh sql enrol`, a carrier read member 5's rows again. Ads did not. Neither `enrol` nor `vouch` told of it.

**Cause.** Only a vouch repeats erasures, and a restored dump needs none.

**Fix.** `pmesh sql enrol`, which follows each such restore, repeats the erasures if it has an admin's credentials, as on a local cluster. It then reads every row under `subjects`.

**What is left.** Only admins may read the choices, so an operator's enrolment only names `pmesh consent erase --again`, and one from Java does nothing. A service that is already running can read her rows until the enrolment has ended.

**Test.** `ConsentCommandsTest`.
