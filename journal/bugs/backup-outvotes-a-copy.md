# backup-outvotes-a-copy

**Found by** a reviewer (a model) who read the fix of [stale-copy-wins](stale-copy-wins.md). It is what [tried-backup-wins](tried-backup-wins.md) left.

**How it showed.** A base backup was tried out as a plain server, and then put in one folder while another was empty. It won over the sound copy, which was overwritten:
an acknowledged row was gone, and the eight of the trial were there.

**Cause.** The backup had the file with the primary's term, so all its log counted as of that term. A plain start goes on in the same timeline, and the log has no mark of where.

**Fix.** PostgreSQL notes the arguments of each start in `postmaster.opts`, which base backups leave out. A keeper starts it with an argument of its own. If the last start lacks that,
the keeper sets the folder's term to 0 before it starts the server, so the finding outlasts the start. Such a folder wins only if no copy has data of its own.

**Not taken.** Doing the same to a folder that is still in place. It may be the primary's, run by hand in an emergency, and would then have the only copy of those writes.

**Cost.** A folder that was both moved and started by hand loses to an older copy in place. `postgres --single` leaves no such note.

**Test.** `StrangeCopiesTest.backupThatWasTriedOutDoesNotOutvoteTheOnlyCopy`, on three real servers. Without the fix it found 10 rows for 3.
