# A resume dropped a withdrawal that another control plane had acknowledged

**Found by** an independent tester (a model). Roots were founded anew, she withdrew, and then the old backup turned up.

**Cause.** Stamps start again in a new control plane, so her older grant outranked the withdrawal. A rollback repeats them too.

**Fix.** Records name their lineage. `RecordedChoices` lets a grant lift a refusal only if both its stamp and its record are later, and never replays another lineage's grant. The first attempt judged by the choices in force, which suspended roots do not update; its test caught that.

**Cost.** A restore can undo a grant that followed a withdrawal by less than the roots' clocks differ.

**Test.** `RecordedChoicesTest`.
