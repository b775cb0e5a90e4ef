# renewed-intermediate-admits-revoked

**Found by** an independent tester (a model), as a fault of [a new fix](renewed-authority-locks-database.md).

**How it showed.** An intermediate was renewed under its name. A certificate of the old key was revoked with the new one, the command exited with 0, and the database still admitted it.

**Cause.** The old key's shorter list stayed in force, and any whole list of the name counted. A server does not know the intermediates of its clients.

**Fix.** Such a list is left out, so the server refuses all clients of that key until it has signed too. The command warns of that.

**Not taken.** Waiting for every key's list. A retired key can sign no more, and no revocation would ever be confirmed.

**Test.** `ListsInForceTest.theShortListOfAnIntermediatesFormerKeyIsNotLeftInForce`.
