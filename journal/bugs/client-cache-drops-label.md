# client-cache-drops-label

**Found by** an independent tester (a model), with Apache's `CachingHttpClients`. The first request for a peer's faith was raised. The second got it from the cache, and stayed public.

**Cause.** A peer's label is given at the socket's read, and a hit reads no socket. The client's whole package was listed as a framework, and so was its cache, which is a separate jar that nobody had looked at.

| Option | Verdict |
| --- | --- |
| Stamp a client during whose call a peer's label came in | One faith closes a client that keeps nothing. Not built |
| Raise a call that answers without reading a socket | OkHttp and `RestClient` have a new receiver for each call. Not built |
| **Weave each class of a blocking client that is named as a cache, unless it is listed as keeping no reply** | Chosen. Each entry has its own label, and a cache that nobody knows is woven |

A client that does not block needs nothing, as its I/O thread raises every request.

**What failed.** In HttpClient 5.5 a public reply was raised after a labelled one. Each store polls a queue of evicted entries, and a poll counted as a write. One that finds a `LinkedList` or `ArrayDeque` empty is now a read.
Once a labelled request has made that cache evict, later stores do gain its label.

**Test.** `ClientsCachesTest`. Jedis's cache is woven by the same rule, and has not been run.
