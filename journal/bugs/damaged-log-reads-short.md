# damaged-log-reads-short

**Found by** a developer (a model), by reading, while mending [unknown-snapshot-deleted](unknown-snapshot-deleted.md).

**How it showed.** One changed byte in the middle of a root's log hid every later entry, and the root still vouched for what was left. A single root would
have served the policy from before an acknowledged tightening.

**Cause.** Every error in a segment was taken for a write that a crash had torn.

**Fix.** `OldLog` works out how far the log once went: by the names of its segments, and by what follows the last readable entry of the open one. A store
that cannot be replayed that far counts as a backup. It vouches for nothing, so the roots suspend unless a majority of sound disks is left.

**A first fix was taken back,** since `OperationsTest.theLogStaysBounded...` then found the roots suspended. The test was wrong. It wipes one disk of three and
damages a second, and a commit may be on just those two. It now expects the suspension, resumes, and reads every value. Then it damages one log beside two sound
ones, and expects service with no operator. The first fix also trusted an entry's length, so a damaged length could still pass for a torn write.

**Not taken.** Calling every bad checksum damage is simpler. But a power cut can tear the same entry on all roots, which would then wait for an operator.

**Left.** Damage to the very last entry, or a tail that is cut off or zeroed, still reads as a torn write. Each root commits an empty entry every second, so a
tightening is last for under a second.

**Cost.** A power cut that writes a batch's pages out of order makes that disk count as a backup.

**Test.** `RootDiskTest` changes each bit before the last entry, and cuts the log at each byte. `aLogThatIsDamagedBeforeItsEndVouchesForNothing` failed before.
