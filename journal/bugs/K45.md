# K45

**Found by** the project's own list of known bugs. **Still open.**

**How it shows.** Sessions that each keep within their limits fill a query node's heap: each may hold 16 MB of prepared statements, and a node takes 500.

**Cause.** `Named`, `Framer` and `Link` bound statements, portals and messages for one session. Nothing bounds their sum.

**Fix.** None was tried. It needs one budget for the node, which all three draw on.

**Test.** `CrowdTest`, an expected failure. It runs a node with a heap of 384 MB, and stops when three quarters are in use and nobody was turned down.
