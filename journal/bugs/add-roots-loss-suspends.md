# add-roots-loss-suspends

**Found by** an independent tester (a model).

**How it showed.** One root lost its disk during `add-roots`, and the control plane suspended as after a restore.

**Cause.** The founding wanted a majority of five logs, and only three had ever existed.

**Fix.** Logs are counted against the roster of the newest, if the larger group cannot have committed anything: an old root has not pledged to it, or most roots still have their pledges.

**Not taken.** Always counting against the old roster. Five roots that were founded, committed on three disks and lost those would pass for whole.

**Second fix.** If both surviving old roots had pledged and neither new one had, the two cases still looked alike. So the new roots now pledge first.
The first version waited for their `pledged_epoch`, which a report shows only after a restart, and `GrowthTest` hung. The second also waited for empty roots that were no founders, which the simulation showed as roots that never returned.

**Test.** `ColdStartTest.twoLogsOfThreeVouchWhileTheRootsGrowToFive`, which was expected to fail before, and the two tests after it.
