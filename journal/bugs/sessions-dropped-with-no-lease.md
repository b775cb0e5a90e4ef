# sessions-dropped-with-no-lease

**Found by** the author of the fix for saved sessions, by reading.

**How it showed.** A service that stopped while it had no lease saved its sessions without their labelled attributes. The test showed a worse case: a running service swapped an idle
session out in the same state, so a short outage of the control plane emptied it.

**Cause.** `Streams.admits` took a refusal, which passes, for a block, which does not.

**Fix.** It throws the refusal. While the application runs, the save fails, and Tomcat keeps the session in memory. A stop waits 20 s for a lease, once for all sessions.

**What is left.** After that wait the attributes are left out, with a warning. The fence forbids writing them with no lease, and a stop that waited for ever would be killed with none saved.

**Cost.** A stop during an outage takes 20 s longer, if it has labelled sessions to save.

**Test.** `SavedSessionsTest`, the two cases with no lease. Both fail without the fix.
