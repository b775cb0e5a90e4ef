# sessions-lost-with-key

**Found by** the author of [the locking of sessions](sessions-dropped-with-no-lease.md), by reading.

**How it showed.** A service stopped with no lease, got a new certificate, and started without its sessions' labelled attributes.

**Cause.** Their key was derived from the private key, which each renewal replaces.

**Fix.** The first filter of a service leaves its derived key in the registry, under `sessions/SERVICE`, and each filter fetches that as it starts. A session that the process's own key cannot open stays locked until its first use.
While the roots cannot be reached that use is refused, and another stop saves it as it is.

**Not taken.** Having `pmesh cert` keep former keys: other issuers would not, nor would a new machine's folder. A random key: a start with the same private key would need the roots too.

**A process that never reached the roots** had only its own key to lock with, and lost the attributes if that was replaced too. It was thought that no secret was left which the file's readers lack.
But locking needs none: each session is now saved with the public half of the service's key, and format 2 locks under that, by X25519. No session is used before its padlock is known.
Only a session that an earlier release saved, and that no process has had since with a lease, is still locked under the process's own key.

Its test found a worse loss. The thread that loads labelled sessions keeps their label, so a stop on that thread with no lease could not even open the file, and every session was lost.
Saving now runs apart from what the thread holds.

**Test.** `SavedSessionsTest.aKeyThatIsReplacedDuringSuchAStopLosesNothing`, and the one after it. `lockedAttributesOfFormat1AfterTheKeyIsReplaced` is expected to fail.
No fix for that is possible: the only key that opens such a session is gone.
