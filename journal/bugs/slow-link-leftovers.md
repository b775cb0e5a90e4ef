# slow-link-leftovers

**Found by** an independent tester (a model). The first case is a regression of 2b14e22a.

**How it showed.** At 4 Mbit/s to the roots, `policy apply` exited 3 after 3,000 versions with long comments. With a 3.3 MB policy in force, so did `sql vouch` and `policy diff`.

**Cause.** `AdminClient` gave each attempt to read the history or the current policy 5 s, whatever `--timeout` said.

**Fix.** Each such attempt that times out gives the next twice as long, as far as the timeout goes. The first is as short as before, so one frozen root is left as quickly.

**Cost.** The short attempts are wasted, and `version()` still reads the whole history: those commands take 15 to 18 s over that link. A second root that freezes during one call holds it for 10 s instead of 5.
A call for the last version alone would be quicker, but needs a change to the protocol.

**Test.** `FailingRootsTest.theVersionAndThePolicyAreReadOverASlowLink`, which failed without the fix. The tester's script passes.
