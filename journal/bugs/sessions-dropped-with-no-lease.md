# sessions-dropped-with-no-lease

**Found by** the author of the fix for saved sessions, by reading.

**How it showed.** A service that stopped while it had no lease saved its sessions without their labelled attributes. The test showed a worse case: a running service swapped an idle
session out in the same state, so a short outage of the control plane emptied it.

**Cause.** `Streams.admits` took a refusal, which passes, for a block, which does not.

**Fix.** It throws the refusal. While the application runs, the save fails, and Tomcat keeps the session in memory.

## A stop

The first fix waited 20 s for a lease, and then left the attributes out. A supervisor that kills after 10 s would have lost every session.

The fence forbids giving them to the file's readers with no lease, but not keeping them. So a stop now encrypts them, with their labels, under a key that is derived from the service's
private key. Loading a session opens them again, and each read is checked as ever. The wait is deleted.

**Not taken.** Writing under the last policy: a tightening may have been acknowledged since. A key in the same folder: its readers would have the data. A key beside the credentials: that folder is often read-only.

That lost them [if the private key was replaced](sessions-lost-with-key.md) before the next start.

**Test.** `SavedSessionsTest`, the two cases with no lease.
