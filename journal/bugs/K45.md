# K45

**Found by** the project's own list of known bugs.

**How it showed.** Sessions that each keep within their limits fill a query node's heap: each may hold 16 MB of prepared statements, and a node takes 500.

**Cause.** `Named`, `Framer` and `Link` bound statements, portals and messages for one session. Nothing bounded their sum.

**Fix.** `Budget` holds a quarter of the heap, and all three draw on it. Each session has 64 KB of its own, so that small work goes on beside a crowd. An independent tester (a model) then filled the heap with four messages of 3.6 million tokens (engine-tokens-outgrow-budget): bytes were a poor measure.
Tokens are now counted before any is kept, and charged too.

**Cost.** Each message is read twice. Under such a crowd a large statement fails with 53200, and a large message ends its session.

**Test.** `CrowdTest`, with a heap of 384 MB. Without the fix three quarters filled, and nobody was turned down.
