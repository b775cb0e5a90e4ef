# plumbing-holds-data

**Found by** a model that read the code. An independent check's cases showed it too: a pool's name, a logger's, a thread's, a semaphore's count and a value in the MDC reached another request with no label.

**Cause.** A class in a listed server's or client's package was taken to keep nothing.

**Fix.** The default is turned round. A storing call with a text, array, collection or `Object` stamps such an object, and a call whose result is used reads it. For the JDK's, and for what can be closed, only setters store.
`KEEP_NOTHING` lists the exceptions, each under its reason. A Netty buffer loses its stamp when its pool reuses it, and a slice shares its buffer's. A client's stream, such as a compressor, stamps the buffer under it.

**Not taken.** To count any argument as data: `vertx.setTimer` would label all later requests. To stamp a thread at any naming: a pool names its threads in whichever request makes it grow.

**Cost.** A barrier at woven code's calls to such objects. The check's 57 harmless cases have the same 3 raised.

**Test.** `PlumbingTest`. What is left is in [unseen-places](unseen-places.md).
