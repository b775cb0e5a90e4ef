# reopened-enforcer-hides-memory

**Found by** an independent tester (a model), in the fix of [K25](K25.md). It is mended in part.

**How it showed.** A service closed its enforcer and connected another in the same JVM. `apply` took that for a restart, and a value in a static cache went to a forbidden sink.

**Cause.** The first version held belonged to the enforcer, though labelled data outlives it.

**Fix.** The JVM keeps the first version, for each service and path of `ca.pem`, and every later enforcer reports that one.

**Still open.** A closed enforcer counts as a stopped process. An `apply` between the close and the next connect is acknowledged. So is one after a connect under another
name, from another folder of credentials, or through a new class loader's copy of the enforcer. A fix needs a last report that tells the end of a process from a close. None was tried.

**Test.** `EarlierCopiesTest.aNewEnforcerInTheSameProcessIsNoRestart`, whose last assertion is expected to fail. `dataThatAServiceHoldsWhenItsSourceGainsACategory`
had "restarted" within one JVM, and so required this bug. Its old service is now a process of its own.

It was not run without the fix, and the finder's script was not run again.
