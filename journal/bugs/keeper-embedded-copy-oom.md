# A keeper ran out of heap while copying the embedded server

Found by an independent tester (a model).

**How it showed.** With 70 MB of data, no copy could be rebuilt.

**Cause.** It fetched 16 MB at a time as hex text, into a heap of 64 MB.

**Fix.** It fetches 2 MB.

**Cost.** More round trips.

**Test.** None of its own. `PostgresNodeTest` copies the embedded server, but not in a small heap.
