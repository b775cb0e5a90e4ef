# standby-read-goes-back

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A standby can show a write that the primary does not show yet.

**Cause.** The primary shows a commit only when a standby's confirmation has reached it, and the standby replays it without waiting.

**Fix.** After a read, the standby lists the transactions that have committed there since a snapshot of the primary's. The answer is held until the primary shows them all (`Overtaking`).
JDBC has that snapshot from its question before the read. `SqlClient` asks once for all the answers that wait, and keeps the snapshot that comes back.

| Not taken | Why |
| --- | --- |
| Remember the snapshot until this client next reads the primary | It does nothing for a second client. |
| Ask the primary who waits for a standby | A session that has been woken is in no such list, and still hides its rows. |
| Go by the `xmin` of the row that was found | It would spare most questions, but says nothing of a row that is gone, and changes each lookup's text. |

**Cost.** One more round trip to the standby for each read, and one to the primary if anything was committed meanwhile. So under writes, `SqlClient`'s standbys relieve a primary that is busy, but no longer hide a slow link to it. It then goes back to the primary.
A standby that is not the synchronous one answers 57P03 after 10 s while commits wait for that one.

**Test.** `ClocksAndCopiesTest.thePrimaryShowsWhatAStandbyHasShown` and `PipesOnThreeCopiesTest.butNoneThatThePrimaryHasYetToShow`.
