# The console lost a draft after a restart

**Found by** an independent tester (a model). It did in 4 tries of 7.

**Cause.** The page compares the caller's JSON text, whose fields came in an order that differs between JVMs.

**Fix.** The order is fixed.

**Cost.** None.

**Test.** None can force the other order, which each JVM draws at its start.
