# guard-paused-across-restore, and labels of dropped tables

**Found by** a reviewer (a model) as a lead, and shown by an independent tester (a model) with a paused service.

**How it showed.** A guard stood still between raising a table's high-water label in the control plane and in the database, while the control plane was restored and vouched for. After a later restore of the database, ads read a row that had gained `religion`.

**Cause.** The restore lost the first half, and the vouch copied the database's labels before the second. From then on no guard saw a need to announce that label.

**Fix.** Such a vouch first starts a new epoch and waits for the raises that are under way. A raise checks its stamp in its own transaction, after it has its locks. So the vouch sees it, or the guard starts over.

**First try.** The guard announced the label again if it found the control plane changed. The tester pointed out that it may die before that.

**The same mistake elsewhere.** The vouch left out tables that had been dropped, which an earlier backup brings back. It now registers `pmesh.absent` too.

A pause in a token's renewal was [another bug](renewal-skips-vouch.md).

**Only read.** The former names of a dropped table's columns are not registered again.

**Cost.** One more statement in each raise, in the same round trip. Such a vouch waits up to 10 s for a transaction that has changed `pmesh.tables`, and then fails.

**Test.** In `RecoveryTest`, `aRiseThatStalledAcrossARestoreOfTheControlPlaneIsNotForgotten` and `aRestoredControlPlaneLearnsOfDroppedTablesToo`.
The first passed without the fix while it only read the row, for a reason that was not found. It now also looks at the control plane, which lacked the label in that run.
