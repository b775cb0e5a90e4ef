# A first send holds an event loop

**Found by** an independent reviewer (a model), in the manual.

**How it shows.** A category's first send to a peer holds its thread for 2 s, and an observed flow's first transfer until its record is durable, for up to 5 s. On an event loop, all of that loop's calls wait too.

**Cause.** A check gives its answer at once, and these two need the roots or the audit first.

**Open.** Each adapter's calls and replies would have to queue their later steps behind a check that has not ended. That has not been built. To refuse on a loop and prepare in the background would fail a request of a service that only observes.

**Test.** `EventLoopTest.anObservedFlowsFirstSendHoldsTheLoopUntilItGivesUp` is expected to fail.
