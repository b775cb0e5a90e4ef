# apply-sticks-to-cut-off-root

**Found by** an independent tester (a model).

**How it showed.** The root that `policy apply` followed was cut from its peers after the commit. They fenced the version, but the command waited out its timeout and exited with 3.

**Cause.** That root ended each spell of `Fence` with OK, and the client keeps to a root that answers.

**Fix.** A spell that ends with reports from no majority fails with `UNAVAILABLE`, so the client asks the next root.

**Cost.** With no majority anywhere, a fence ends with `UNAVAILABLE` instead of `DEADLINE_EXCEEDED`. The exit code is the same.

**Test.** `ProgressTest.aRootThatHearsNoMajoritySendsAFencesFollowerElsewhere`.

**Not chosen.** Turning to the next root after every spell would delay each slow fence by up to 2.5 s whenever a root lacks the version.
