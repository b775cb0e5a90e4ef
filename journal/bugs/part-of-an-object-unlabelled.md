# part-of-an-object-unlabelled

**Found by** an independent tester (a model). A labelled request added a faith to one `Attribute` of a shared `BasicAttributes`. A public one printed the whole, and stayed public.

**Cause.** The write stamped the part, and the whole's code has no barriers.

| Option | Verdict |
| --- | --- |
| Link each getter's result to its receiver | A cell for each result. It misses a part that was put in and kept, and takes a factory for a whole. Not built |
| Search the whole for stamps at each read | A loop over a large whole becomes quadratic, and a framework that prints it is missed. Not built |
| Barriers in all frameworks' methods | Measured earlier at 1.9 times the CPU: see [unseen-places](unseen-places.md) |
| **Barriers in a class from the first labelled store into one of its objects** | Chosen (`Parts`). Only woven code stamps, so a framework's own caches stay public |

Only a call that is named as a store, or returns its receiver, counts. Any other call with no result stamps its receiver too, as a guess. Barriers for those would let one `commit` on a shared bean raise each request that the framework serves with it.

**Cost.** That first store waits for the JVM to take the class again: 40 to 150 ms on a crowded machine, once for each class. A labelled SHA-256 of 256 bytes went from 0.57 to between 0.74 and 0.98 µs of CPU.
`Matcher.replaceAll` is named as a store, and barriers took it from 1.5–2.3 to 6.2 µs. A matcher is no part of anything, and is left out.

**Test.** `UnknownHoldersTest`.
