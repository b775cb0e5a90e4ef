# thread-local-setter-sticks

**Found by** an independent tester (a model). After `setDb(REPLICA)` and `setDb(PRIMARY)` in a labelled request, the thread's later public requests were blocked.

**Cause.** The fix of [thread-local-equal-secret](thread-local-equal-secret.md) saw a parameter and no constant, and the request had not read the slot.

**Fix.** A request that replaced the public value may put it back. To set a flag or an enum to the value that it has is no write. Either way a reader finds what public code left there.

**Cost.** None. **Test.** `ThreadLocalsTest.aResetThroughASetterLeavesNoLabel`.
