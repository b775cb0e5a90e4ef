# restarted-nodes-hide-stores

**Found by** an independent tester (a model).

**How it showed.** After each node of a local cluster had been restarted with `pmesh node`, `status` passed with the database stopped, and `policy apply` left a dropped service's rights in place.

**Cause.** A cluster counted as local only while a process that `up` had started was alive.

**Fix.** It counts as local if `up` once started it and it is not down. A command with credentials from elsewhere still needs such a process, since it may have reached another cluster at the same ports.

**Cost.** None.

**Test.** The end of `UpDownTest.aClusterKeepsItsPolicyAcrossDownAndUpAndLeavesNothingRunning`.
