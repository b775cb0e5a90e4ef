# After a restore, running services never found the primary

**Found by** an independent tester (a model), whose keepers had once elected with clocks an hour ahead.

**Cause.** Terms begin at the wall clock, and emptied folders forget the last one. Clients ignored any primary whose term was lower than one that they had seen.

**Fix.** Terms are compared only within one origin, which a restore changes. A client that has no primary takes one of another origin. That decides only where it connects: the guard still refuses a server that the roots know as replaced.

**Not taken.** Starting from the backup's term, which can be older than the election with the wrong clocks.

**Left.** Until the clocks have passed the old term, a guard is no witness of its last commit: see [unseen-rollbacks](unseen-rollbacks.md).

**Cost.** None.

**Test.** `PrimaryFinderTest`.
