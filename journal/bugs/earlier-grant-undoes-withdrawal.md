# A grant that was held up undid a later withdrawal

**Found by** an independent tester (a model). A service's network was away for 2 s while a member granted there. She withdrew elsewhere a second later. Both were acknowledged, and her data reached ads.

**Cause.** The client fetched its stamp from the roots, and retried that. The stamp dated the end of the wait.

**Fix.** An `Outset` fixes the position from before the call: see [the order of choices](../order-of-choices.md).

**Cost.** Some grants are refused, and an admin's grant takes one more call.

**Test.** `LateGrantsTest`, `choices.pml`.
