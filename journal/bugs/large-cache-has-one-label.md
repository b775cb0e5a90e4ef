# A cache by member blocked all ads after some minutes

**Found by** an independent tester (a model), with 300,000 requests of random members.

**How it showed.** From about the 116,000th request, each one that touched a Caffeine cache of a million entries was kept from ads, also if the values were sealed. A plain map did the same at 100,000.

**Cause.** To bound their memory, a ledger and a cell fell to one label at 100,000 keys. No short test got that far.

**Fix.** They grow with what they describe. See [the design](../birth-stamps.md#entries-at-any-size).

**Test.** `SharedPlacesTest.eachKeyOfALargeMapHasItsOwnLabel` and `SharedCachesTest.labelsStayRightWhileManyKeysPassThroughAndInALargeCache`. The second had asserted the one label.
