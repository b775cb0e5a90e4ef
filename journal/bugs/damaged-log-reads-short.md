# damaged-log-reads-short

**Found by** a developer (a model), by reading, while mending [unknown-snapshot-deleted](unknown-snapshot-deleted.md).

**How it showed.** One changed byte in the middle of a root's log hid every later entry, and the root still vouched for what was left. A single root would
have served the policy from before an acknowledged tightening. It was shown on the files of a store, not on a running cluster.

**Cause.** Every error in a segment was taken for a write that a crash had torn.

**Fix.** `OldLog` calls an entry torn only if nothing but padding follows it. After any other damage, or a gap between segments, the state so far counts as a
backup. It vouches for nothing, so the roots suspend unless a majority of sound disks is left.

**Not taken.** Calling every bad checksum damage is simpler. But a power cut can tear the same entry on all roots, which would then wait for an operator.

**Left.** Damage to the very last entry still reads as a torn write. Each root commits an empty entry every second, so a tightening is last for under a second.

**Cost.** A power cut that writes a batch's pages out of order makes that disk count as a backup.

**Test.** `RootDiskTest.aLogThatIsDamagedBeforeItsEndVouchesForNothing`, which failed before, and `aLogWhoseLastEntryIsTornVouchesForTheRest`.
