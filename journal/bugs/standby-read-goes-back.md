# standby-read-goes-back

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A standby can show a write that the primary does not show yet.

**Cause.** The primary shows a commit only when a standby's confirmation has reached it, and the standby replays it without waiting.

## Open

Only the primary knows what it shows. So a fix asks it after each read from a standby, whether all commits in that read's snapshot have ended. `SqlClient` reads from standbys only while the primary is slow, and would then wait for it again.
Remembering the snapshot until this client next reads the primary is cheaper, but does nothing for a second client. Neither was built. No acknowledged write is missed, and the row has its label in both places.

**Test.** `OpenClocksAndCopiesTest`, expected to fail.
