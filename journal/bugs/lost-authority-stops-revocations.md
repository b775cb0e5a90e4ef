# A lost authority's certificate held up every later revocation

**Found by** the developers (models), by reading, and shown on a real server.

**How it showed.** An authority had signed a list, and was then lost and replaced. Once one more of its certificates was revoked, no database confirmed any revocation, so each exited with 3.

**Cause.** A database waited for a whole list from every authority that had ever signed one, since any might be an intermediate that its `ca.pem` does not name.

**Fix.** If no authority that it trusts can have intermediates, as with those that `pmesh` makes, it waits only for those. It leaves the short list out, so PostgreSQL would refuse all that authority's clients if it were trusted again.

**Left.** Under a root that may have intermediates, nothing tells a lost authority from one of them. Databases then obey, but do not confirm, and `--without` must name them.

**Cost.** None.

**Test.** `ListsInForceTest.aLostAuthorityThatIsNoLongerTrustedHoldsUpNoLaterRevocation`. `IntermediatesTest` has the case that must still wait.
