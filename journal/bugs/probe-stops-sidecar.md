# A cut-over stopped stock consumers

**Found by** an independent tester (a model).

**How it showed.** A reader of uncommitted records stopped at the record `pmesh.probe`, which has no label.

**Cause.** Only the adapter knew of probes.

**Fix.** The sidecar leaves them out by the same test.

**Test.** `TruthfulBrokerTest.aProbeStopsNoReader`.
