# Calls to a plain peer that timed out while waiting for credentials used up the enforcer's transfers

Found by an independent tester (a model). After 4,096 of them, every call to the peer was refused with `OVERLOAD`.

**Cause.** The token came after the call had ended. The attempt was then admitted, and opened a hand-over that nothing would close.

**Fix.** `Attempts` admits nothing once its call has finished.

**Cost.** None.

**Test.** `PlainPeersTest.aCallThatEndsBeforeItsCredentialsComeLeavesNoHandOverOpen`.
