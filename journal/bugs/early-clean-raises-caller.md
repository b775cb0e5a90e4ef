# early-clean-raises-caller

**Found by** an independent tester (a model), as a lead.

**How it showed.** A public request called `Cleanable.clean()` for an action that a request with religion had registered, and could then send nothing to ads.

**Cause.** The action ran in the caller's zone, which first gained the action's label.

**Fix.** It runs in a sub-zone. The caller gains that label only if the action throws or consults its zone, as each read and send does. What it stores in a plain field has no label, as for any callback (K55).

**Cost.** One zone for each such call.

**Test.** `LibraryCallbacksTest.cleaningEarlyRaisesTheCallerOnlyIfTheActionReadsOrThrows`. It failed without the fix.
