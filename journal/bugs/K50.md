# K50 (no bug: a failure of the trusted parts)

**Found by** the developers, and listed as known: no certificate can be revoked, and whoever reads `authority/` can be anyone.

**Why no fix follows.** The promises trust whoever holds a certificate, and the hosts that keep the keys. A thief with a key shows the same bytes as its owner, so only a person can say that it was stolen.
What the system owes then is a way to shut the key out with no outage, and it has one: the change of authority, which every port follows since [K1](K1.md), and then a rolling restart to end the thief's open connections.
A revocation list would be a second way to do the same, and would have to reach the same folders.

**A wrong test.** The expected failure asked that issuing a certificate should end the earlier ones of that name. All 1,800 instances of a service have their own under one name, and a renewal overlaps with the old one, so that must not hold.

**Test.** `MutualTlsTest.aChangeOfAuthorityTurnsAwayAStolenKeysNextConnection` replaces it. `AuthorityChangeTest` shows the same for brokers and databases.
