# damaged-log-reads-short (open)

**Found by** a developer (a model), by reading, while mending [unknown-snapshot-deleted](unknown-snapshot-deleted.md).

**How it showed.** One changed byte in the middle of a root's log hid every later entry, and the root still vouched for what was left. A single root would
have served the policy from before an acknowledged tightening. It was shown on the files of a store, not on a running cluster.

**Cause.** Every error in a segment was taken for a write that a crash had torn.

**Tried, and taken back.** `OldLog` called an entry torn only if nothing but padding follows it. After any other damage, or a gap between segments, the state so far counts as a
backup. It vouches for nothing, so the roots suspend unless a majority of sound disks is left.

**Not taken.** Calling every bad checksum damage is simpler. But a power cut can tear the same entry on all roots, which would then wait for an operator.

**Why it is out.** In the next full run, `OperationsTest.theLogStaysBoundedWhileARootIsDownAndSnapshotsCarryEverything` found the roots suspended.
That test wipes one disk of three and damages a second, and expects service. With the change only one disk vouched. Suspending may well be right there, but
the test must first be replaced by one as strict. I had not run it with the change.

**Test.** `RootDiskTest.aLogThatIsDamagedBeforeItsEndVouchesForNothing`, expected to fail.
