# slow-link-cannot-apply

**Found by** an independent tester (a model). A regression of e43619e6.

**How it showed.** With a 3.3 MB policy in force and 4 Mbit/s to the roots, `policy apply` ran out of time at every root.

**Cause.** `AdminClient.version()` fetched the whole policy, within 5 s, to read one number.

**Fix.** It takes the last entry of the history.

**Cost.** The call grows with the number of versions, and had 5 s: see slow-link-leftovers.

**Test.** `FailingRootsTest.aCommandWhoseAnswerIsLostKeepsToTheVersionThatItBeganWith` checks that `apply`, `approve`, `waive` and `shadow` fetch no policy; it failed without the fix. The tester's script, which applies over a slow link, passes. Not tested: the other commands over a slow link, a very long history, and older roots.
