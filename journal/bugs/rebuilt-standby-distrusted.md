# Promoting a rebuilt standby closed public rows (partly mended)

Found by an independent tester (a model).

**How it showed.** No token came in 11 s of writes, so the mark did not name the rebuilt standby, and its promotion was taken for a restore.

**Cause.** A guard took its own token from a takeover for another guard's, and paused for up to 50 s.

**Fix.** A guard pauses only after finding a young token twice in a row, and a takeover ends a pause. A guard also [leaves a token when it closes](K27.md). The bug stays open where no token follows the rebuild. Three copies are not affected.

**Cost.** One more look for each guard.

**Test.** `CrashRecoveryTest.aStandbyThatWasRebuiltSinceTheLastWriteKeepsExactLabels` shows what is open. The shorter pause has no test.

## Given up

Take two runs. In one the old standby stops, a base backup becomes the new one, and the primary dies. In the other the backup is taken first, the old standby confirms one more write, whose writer is killed before its token,
and the primary dies before the new standby has fetched that write. The promoted server and the control plane hold the same bytes in both, and only the dead machines know better. Exact labels in the first run are a leak in the second.

Only something that runs between the rebuild and the failure can tell them apart, and in this bug no guard does. Refusing the rows until a vouch was weighed: it would also stop the services that may read them, on a word that an operator can hardly give.
Three copies have keepers for this.
