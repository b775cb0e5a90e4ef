# A queue lost the label of an `HttpRequest`

Found by an independent tester (a model). A request with religion put a `ProducerRecord`, a `ConsumerRecord` or an `HttpRequest` in a
`LinkedBlockingQueue`. A worker took it, entered a zone and sent the faith to ads.

**Cause.** The agent skipped items that it took for a guarded client's own, and told those by their class. An earlier fix had narrowed
"any class of a client" to "its tasks, and its classes that are not public". That mended the two records. But the JDK's `HttpRequest` is
a public face on a private class, so the same guess was still wrong. It also left such values unlabelled in Guava's and Netty's futures and in other libraries' caches.

**Fix.** Only the enforcer's own values, such as `Sealed`, and a client's `Runnable` are skipped (`Profile.isBare`). Any other item is data if
application code puts it there.

**Cost.** A client that queues its own parts in a labelled zone now pays a look at the stack for each. See [queue-gaps](queue-gaps.md).

**Test.** `QueueMethodsTest.anItemOfAClientsPrivateClassIsData`.
