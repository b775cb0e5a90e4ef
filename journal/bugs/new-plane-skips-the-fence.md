# new-plane-skips-the-fence

**Found by** an independent tester (a model).

**How it showed.** All roots lost their disks and founded a new control plane. Its first `apply` was acknowledged in 80 ms, while a service with a 30 s lease of the old one sent religion to ads for 22 s more.

**Cause.** A shortcut: roots with no policy skipped rule 7's wait, as they had never granted. Empty roots cannot know that.

**Fix.** The shortcut is deleted, in the simulation's copy too.

**Not taken.** Waiting only once a holder of another control plane has been seen would be free, but misses one that is cut off or frozen.

**What was left.** A new control plane waited only its own term, until [new-plane-old-reserves](new-plane-old-reserves.md).

**Cost.** The first policy of a cluster is acknowledged a term after its roots start, 5 s by default. Services get leases meanwhile.

**Test.** `EmptyStartTest.theFirstPolicyOfANewControlPlaneWaitsOutTheLeasesOfTheOldOne`.
