# consent-founded-anew

**Found by** an independent tester (a model).

**How it showed.** By reading: roots that had lost their disks took the old policy as their first, and with `opt_out` all who had withdrawn then consented.

**Cause.** Empty roots took having no choices for nobody's having chosen.

**Fix.** Unless they prove to be their authority's first, they refuse `opt_out` in their first policy, and say to import under `opt_in`.

**What is left.** The second policy is taken at its word. An import has no erasures, so run `pmesh consent erase` for each again.

**Test.** `ConsentPlaneTest.aRestoreTakesTheChoicesSinceItsBackupFromTheAudit`.
