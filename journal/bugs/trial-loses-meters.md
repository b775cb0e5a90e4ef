# trial-loses-meters

**Found by** an independent tester (a model), who read the code and wrote the case as a test.

**How it showed.** On trial, a counter that a sensitive request had touched was gone from the management port's scrape, and from the list that a publisher reads.

**Cause.** The agent leaves labelled meters out for a reader in no zone. That is no check, so the policy under which everything observes did not reach it.

**Fix.** Nothing is left out in a process on trial. It is no finding either: a meter's name may be data, so the report could not say which.

**Tests.** `TrialTest.itsMetersAreAllThereAfterASensitiveRequest`, which failed without it.
