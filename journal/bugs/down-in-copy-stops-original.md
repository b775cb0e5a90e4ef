# `down` in a copy of a running cluster's folder stopped the original

**Found by** an independent tester (a model).

**Cause.** The copy has the original's list of processes, which names no folder.

**Fix.** A process that works inside another cluster's folder is not this one's. A path in the list would have failed for a folder that is moved while it runs, and changed the format.

**Test.** `UpDownTest.aClusterKeepsItsPolicyAcrossDownAndUpAndLeavesNothingRunning`.
