# dump-undoes-erasure

**Found by** an independent tester (a model).

**How it showed.** After `pg_dump`, `pmesh consent erase 5`, `pg_restore` and `pmesh sql enrol`, a carrier read member 5's rows again. Ads did not. Neither `enrol` nor `vouch` told of it.

**Cause.** Only a vouch repeats erasures, and a restored dump needs none.

**Open.** `pmesh consent erase --again` is the way out. Enrolment, which follows each such restore, should repeat erasures too. It has no test yet.
