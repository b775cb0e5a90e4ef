# approve-dies-with-frozen-root

**Found by** an independent tester (a model).

**How it showed.** The root that served `policy approve` froze during the call. The command exited with 3 after 30 s, and never asked the two that served.

**Cause.** One attempt may take as long as the whole patience, or longer, and none starts after that. `shadow`, `show`, `waive`, `backup` and `why` were alike.

**Fix.** If the last attempt timed out and a root still answers pings, `AdminClient` goes on to the next root. That is safe only with [the version fixed](approval-counts-twice.md).

**Cost.** A call can outlast its timeout by one more attempt.

**Test.** `FailingRootsTest.aRootThatFreezesForAllOfThePatienceIsNotTheLastToBeAsked`.
