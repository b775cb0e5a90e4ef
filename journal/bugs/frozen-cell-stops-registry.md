# frozen-cell-stops-registry

**Found by** an independent tester (a model).

**How it showed.** With its home cell frozen, an enforcer leased from the other cell, but its calls to the registry failed for half a minute.

**Cause.** `Failover` began each call at the node that had last answered, and stepped by one after an attempt that had asked two.
A call's patience ended before it reached the fourth warden, and the next call began at the first again.

**Fix.** An attempt draws the nodes that it asks. The next attempt, and the next call, begin after them. A warden's calls to the roots use the same code.

**Cost.** The first call after a freeze still waits out one attempt, which is 4 s. After a failure, calls no longer go back to the node that failed.

**Test.** `HedgedCallTest.callsThatRunOutOfPatienceGoOnToTheNodesNotYetAsked`.
It fails without the fix. The finder's script passes, with an answer after 4 s.
