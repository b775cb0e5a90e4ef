# old-flags-root-stays-out

**Found by** an independent tester (a model).

**How it showed.** After one root was replaced at a new address, another was restarted with its old flags, and never rejoined. It was listed among the stalls of starved machines, but load plays no part.

**Cause.** A root joins only a majority that it hears itself. It has no roster until it has joined, so it asked the old address for ever.

**Fix.** A root that is silent is asked in turn where the others' rosters have it.

**Test.** `ReplacedRootsTest.aRootWhoseFlagsAreFromBeforeAReplacementRejoins`.
