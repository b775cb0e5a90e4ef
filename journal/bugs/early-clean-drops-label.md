# early-clean-drops-label

**Found by** an independent tester (a model), as a lead from reading a fix.

**How it showed.** In a test, a `Cleaner`'s action that was registered under religion added the faith that it had captured to a plain list. A public request called `clean()`, had the faith, and could still send to ads.

**Cause.** The fix of [early-clean-raises-caller](early-clean-raises-caller.md) took an action that neither reads, sends nor throws to give its caller nothing.

**Fix.** That fix is undone. The caller always gains the action's label.

**Cost.** Its needless block is open again.

**Test.** `LibraryCallbacksTest.whatACleaningActionHandsToItsCallerHasItsLabel`. It failed without the fix.
