# status-hides-open-copies

**Found by** the developers, who followed up a lead.

**How it showed.** `apply` had withheld its acknowledgement, since services still held data under its old label. `pmesh status` said only "fenced", and exited with 0.

**Cause.** The status knew of leases, and not of the last look for copies.

**Fix.** It says that the version is not acknowledged, and exits with 1. A root that thinks so asks the leader first, as it may lag behind the one that settled it.

**Cost.** One more field in the answer. A script that waits for `status` between restarts also waits for the copies, and for another `apply`. The console does not show it.

**Test.** `PrivacyStoryTest.aSourceGainsACategoryOnceItsOwnerHasWaivedTheEarlierCopy`. It fails without the fix.
