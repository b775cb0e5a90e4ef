# live-iterators-unlabelled

**Found by** an independent tester (a model), who walked 31 containers that are made for sharing in ten ways each, while another request stored a faith in them.

**How it showed.** A stream, a `forEach` or an enumeration gave its function the faith, and the zone had no religion. The program had no data race.
That befell Guava's `MapMaker` maps, Spring's `ConcurrentReferenceHashMap`, a `Hashtable`'s streams, and the enumerations of a `Hashtable` or a `Vector`. A plain loop was safe, as woven code reads the stamp after each `next`.

**Cause.** [The mend for racing calls](racing-call-unlabelled.md) covered the iterators of the JDK's two concurrent maps. These others also show later writes, and read their stamp only when the walk began.

**Closed.** Each reads its container's stamp after each item. `RacingWalksTest` failed without either half of that.

| Iterator | Cost for each item |
| --- | --- |
| `Vector`'s and `Hashtable`'s | An inline test of one header |
| That of a library's class named like `Concurrent…Map`, or of a `MapMaker` map | A call that follows the iterator to its map |

No other barrier has changed.

**Left.** A `Map.Entry` that was taken out earlier shows later values, as [the manual says](../../docs/heap.md#what-is-still-unseen). A Guava multimap over concurrent sets also drops the label, but Guava does not make that safe for threads.
