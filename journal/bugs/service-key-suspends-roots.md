# service-key-suspends-roots

**Found by** the developers (models), as a regression of [positions](../positions.md).

**How it showed.** Whoever had a service's key could claim a position that the roots lacked, and so stop all leases.

**Cause.** An enforcer's word was proof of a rollback. That had been limited to five minutes after a cold start, and the limit had let late proofs go unheard.

**Fix.** A warden seals each position that it hands down, with an HMAC under a key that only control nodes have. A lost position with no valid seal gets no grant, and suspends nobody.
The key is in the roots' state from their first commit, so it outlasts a rollback.

**Not taken.** A key for each warden: enforcers move between wardens. Having roots commit a key by themselves: during an upgrade, older roots would count the directory's revisions differently.

**Left.** An upgraded control plane has no key until its next `policy apply`, and believes enforcers until then.

**Cost.** One HMAC for each update that a warden sends.

**Test.** `LeaseTest.anEnforcersWordOfALostPositionCountsOnlyWithTheSealThatAWardenGaveIt`.
