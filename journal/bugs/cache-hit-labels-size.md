# cache-hit-labels-size

**Found by** an independent tester (a model).

**How it showed.** After one labelled hit in a cache that is ordered by access and bounded by `size()`, each public store was blocked.

**Cause.** The first fix of [order-of-use-unlabelled](order-of-use-unlabelled.md) put the order's label where counts read it.

**Fix.** The order is a part of its own, which only those who list the keys read.

**Cost.** None.

**Test.** `BoundedMapsTest`. It was not run without the fix; the finder's script was.
