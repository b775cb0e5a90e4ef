# console-stuck-after-outage, console-blames-itself

**Found by** an independent tester (a model), in a browser. The second was seen once.

**How they showed.** A Policy view that failed to open in an outage kept the old text for good, under a green badge. And with another node frozen,
the page said for 3 s that its own node did not answer.

**Cause.** The loop that polls the status also fetched the categories and the policy. It remembered which version it had seen, not which the view had drawn,
so a failed opening was never repeated. And while it waited for a frozen root it asked for no status, which counts as the node's silence.

**Fix.** Status, categories and the Policy view each have a loop. The view is opened again whenever it is behind the status.

The browser's limit of six connections a host, shared by the finder's four tabs, could also cause the second. That was not ruled out.

**Cost.** None.

**Tests.** `PolicyPageTest.theViewCatchesUpAfterItFailedToOpen` and `aSlowReadOfThePolicyIsNotTakenForTheNodesSilence`. Both fail on the old page.
