# sessions-lost-with-key

**Found by** the author of [the locking of sessions](sessions-dropped-with-no-lease.md), by reading.

**How it showed.** A service stopped with no lease, got a new certificate, and started without its sessions' labelled attributes.

**Cause.** Their key was derived from the private key, which each renewal replaces.

**Fix.** The first filter of a service leaves its derived key in the registry, under `sessions/SERVICE`, and each filter fetches that as it starts. A session that the process's own key cannot open stays locked until its first use.
While the roots cannot be reached that use is refused, and another stop saves it as it is.

**Not taken.** Having `pmesh cert` keep former keys: other issuers would not, nor would a new machine's folder. A random key: a start with the same private key would need the roots too.

**What is left.** A process that loads labelled sessions, never once reaches the roots, and stops, has only its own key to lock them with. If that is replaced too, no secret is left that the file's readers lack.

**Test.** `SavedSessionsTest.aKeyThatIsReplacedDuringSuchAStopLosesNothing`.
