# Restored roots forget what a running program has got

**Found by** the author of that fix (a model).

**How it showed.** A stateless program had a faith. While its sidecar was down the roots were restored, and the next sidecar let it call ads. Some 8,000 later programs of its service would push its entry out too.

**Cause.** [The run's label](sidecar-restart-forgets-label.md) is at the roots, and a missing entry looks like a new program.

**Open.** To give each program with no entry all that its service may hold would, after one restore, do so to every program that ever starts. Only the program's age tells them apart, and a pod's sidecar cannot see that. A sidecar that is running writes its entry again within 30 s.

**Test.** `LastingLabelsTest.rootsThatAreRestoredBetweenTwoSidecarsForgetTheRun`, which is expected to fail.

**Fix, for a restore.** A resume notes all that each stateless service admits. A sidecar that finds its program already running adds that to the run's label, until the service is `emptied`.
That is what a restore does to every other peer. `LastingLabelsTest.aProgramKeepsItsLabelThroughARestoreBetweenTwoSidecars` was expected to fail before.
