# renewed-authority-locks-database

**Found by** an independent tester (a model).

**How it showed.** After a revocation, a change to a new authority with the old one's name made PostgreSQL refuse every client.

**Cause.** One signed list was kept for each name, so the new key's was dropped, and the server checked new certificates against the old key's.

**Fix.** Lists are kept by name and key, and each names its key, by which OpenSSL chooses. A keeper confirms only once every authority that it trusts has signed all revocations of its name.

**Left.** Namesakes whose certificates have no key identifier.

**Test.** `ListsInForceTest.twoAuthoritiesOfOneNameEachHaveTheirOwnList`.
