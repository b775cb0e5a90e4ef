# early-clean-raises-caller

**Found by** an independent tester (a model), as a lead.

**How it showed.** A public request called `Cleanable.clean()` for an action that a request with religion had registered, and could then send nothing to ads.

**Cause.** The action runs in the caller's zone, which first gains the action's label.

**What failed.** Running the action in a sub-zone, and raising the caller only if it threw or consulted its zone. That [leaked](early-clean-drops-label.md), and was undone.

**Open.** The agent does not see writes to plain fields, so it cannot tell an action that only frees something from one that hands data to its caller.

**Test.** `LibraryCallbacksTest.cleaningEarlyWithAnActionThatOnlyFrees` is expected to fail.
