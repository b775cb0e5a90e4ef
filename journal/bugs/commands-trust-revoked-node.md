# Commands took the word of a revoked control node

**Found by** an independent tester (a model). A lone root with the stolen key, at one of three addresses, acknowledged a tightening that nobody obeyed.

**Cause.** `AdminClient` got the list with each directory, and never obeyed it.

**Fix.** A `Hearing` asks most of the given nodes first, and then obeys all their lists. Obeying each on arrival would let the thief's list shut the others out unheard.

**Cost.** One round of pings in ten seconds, or 3 s if most nodes are frozen. A command that reaches only the thief still believes it.

**Test.** `RevokedNodeTest`.
