# console-none-behind

**Found by** an independent tester (a model), in a browser.

**How it showed.** The fence's page said "0 enforcer leases are behind" while the fence waited for a reserve.

**Cause.** It always gave the count of leases, and a reserve is none.

**Fix.** The count shows only if there are any.

**Test.** None.
