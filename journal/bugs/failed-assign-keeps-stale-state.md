# State that a listener opened before it threw was never revoked

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** The partition left and came back, and the listener counted on from the empty state: 1 for 51.

**Cause.** A partition counted as announced only when `assigned` had returned.

**Fix.** `revoked` is called for every partition that `assigned` was given. Those that failed go one by one, since a listener may
throw at one that it never opened, and such a throw is only logged. A write from a stale state is now refused in any case.

**Cost.** None.

**Test.** `StateOwnerTest.whatAListenerOpenedBeforeItThrewIsRevoked`.
