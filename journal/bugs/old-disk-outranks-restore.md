# One disk from before a restore undid all later commits

**Found by** an independent tester (a model). After a restore, a resume and a tightening, one root came back from a power cut on its disk
from before the restore. The roots served that disk's policy, and deleted the two good logs.

**Cause.** A restore's epoch was the backup's plus one, so below those of cold starts since the backup. Versions jumped past all that was
lost, and epochs did not.

**Fix.** A lossy founding takes its epoch from the time of day. Each root reports the time at which its incarnation began, and the plan
takes the greatest, so all founders still compute the same plan. A clock alone would make safety depend on the time of day. So the old disk
is also of another [branch](backup-served-unsuspended.md): if it does outrank the restore, nothing vouches for it, and the roots suspend.
Stores of another branch are moved to `root/set-aside/` and no longer deleted.

**The same mistake elsewhere.** A suspension by a holder that outlived a rollback begins a branch too. That command also read the clock
while it was applied, so roots disagreed on the directory's revision. It now carries the sender's time.

**Cost.** Epochs are large numbers. Each restore can leave one old store on each root.

**Tests.** `RevivalTest.neitherAnEmptyStartNorAnOldDiskRevivesTheOldPolicy`, `ColdStartTest`, `RootDiskTest`, and `restores.pml` with and
without `SLOW_CLOCK`.
