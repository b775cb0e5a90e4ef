# A revoked certificate from an intermediate still opened the database

**Found by** an independent tester (a model). `revoke` exited 0 with the root's signature, and new sessions went on.

**Cause.** A keeper looked for outdated lists only among the authorities of `ca.pem`.

**Fix.** It confirms only when no signed list lacks a revoked certificate, and the command names the authority that must sign. It also awaits a list from the intermediates of its own certificate.

**Cost.** Such a revocation exits 3 until that authority signs.

**Test.** `IntermediatesTest`.
