# sidecar-restart-after-emptied

**Found by** an independent tester (a model).

**How it showed.** `emptied` or `stateless` changed under a running sidecar. After the sidecar's restart its program was public, and ads got a faith.

**Cause.** The run's name had the `emptied` of the sidecar's start. Its entry was written only while the service was stateless, and the peers' marks only while it was not.

**Fix.** The entry has the count as a field, and a sidecar writes it again before its first delivery under a higher one. It is written whether or not the service is stateless.
A service that stops being stateless [starts with all that it admitted](peer-marks-start-empty.md).

**Cost.** Every attached sidecar makes a commit for each category's first delivery.

**Test.** `LastingLabelsTest.aProgramKeepsItsLabelThoughItsEntryChangesUnderASidecar`.
