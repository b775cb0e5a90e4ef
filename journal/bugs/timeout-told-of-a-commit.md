# A session's timeout told whether a transaction was committed

**Found by** an independent tester (a model).

**How it showed.** A public zone ran `SET statement_timeout` in a transaction, and one with religion chose between commit and rollback. The connection's next user read that choice with no label.

**Cause.** A rollback undoes `SET`, and only the zone that set it was checked.

**Fix.** In a transaction, only `SET LOCAL` is allowed.

**Test.** `OrdinarySqlTest.aTimeoutCanBeSetForASessionUnlessItCouldTellOfData`.
