# K56

**Found by** a model that read the code. Off 64-bit Linux there is no kernel timer, so a frozen write could end after a tightening. Nor are labels stored with files there. A warning was all that said so.

**Fix.** The guard of plain exits, and so `Enforcer.connect`, fails on such a system, and where JNA cannot be loaded. To refuse only labelled writes would have left Windows' unguarded calls.

**Cost.** A service runs only on Linux. Tests with a `TestMesh` and no guard run anywhere. **Test.** `StampsTest.noGuardStartsWhereItWouldBeBlind`, in a JVM that says it has 32 bits.
