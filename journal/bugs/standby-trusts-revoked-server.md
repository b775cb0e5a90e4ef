# standby-trusts-revoked-server

**Found by** an independent reviewer (a model), in PostgreSQL's manual.

**How it showed.** A standby followed and copied a server whose certificate was revoked.

**Cause.** Only the server's side had the list. libpq needs its own, and the driver checks none.

**Fix.** Each node keeps the signed lists in `conf/revoked.pem`, which its `primary_conninfo`, base backups and rewinds name as `sslcrl`. A keeper's own connections to other servers ask the process's list.

**Left.** A stream that is already open goes on until the keepers, whose own links end at once, choose another primary. A standby with no keeper gets the setting when it is next cloned.

**Test.** `ListsInForceTest.aStandbyNeitherFollowsNorCopiesNorAsksAServerWhoseCertificateIsRevoked`.
