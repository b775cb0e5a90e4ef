# new-jdk-holders-unlabelled

**Found by** an independent tester (a model), on JDK 25. A `StableValue` kept a faith with no label. A write through a `MemorySegment` stamped the segment, and not the array behind it.

**Fix.** A stable value is stamped from inside, since the functions, lists and maps that are built on it are called through types that have no barriers. Like any memoizer it has no label if nothing was read to fill it, or a logger would take the label of the first request to need it.

A segment leads to its scope, and a heap scope to its array or buffer. So the native segments of one arena are one place. A native segment's buffer has no field that leads back, so the segment is made its attachment.
That is done only where woven code asks for the buffer: a transport that allocates in the global scope would otherwise join all its buffers into one place.

**The kind.** The JDK's plumbing stored only in a `set` and told only in a `get`, so a holder with other names failed open. Now each call of such an object reads it. One that is named as a store, or takes any `Object` or a `Supplier` and is no question, writes it.
Classes that cannot change are listed as keeping nothing. That closed `SelectionKey.attach`, the built-in server's `Headers`, `URLConnection.addRequestProperty`, JMX's lists and row sets.

**Second inputs.** Of ten ways to write a segment, the two allocators still leaked after the first fix. A `VarHandle` that views a `ByteBuffer` stamped nothing, also on JDK 17, while its `get` counted as a write.

**Test.** `UnknownHoldersTest`.
