# plumbing-buffers-still-unlabelled

**Found by** an independent tester (a model). Eight ways through Netty's, Okio's, Kafka's and Logback's buffers had no label after [plumbing-holds-data](plumbing-holds-data.md).

**Cause.** Whatever can be closed was taken for a connection, and only a call's receiver was stamped.

**Fix.** A client's stream leads to the buffer under it, a buffer to the array that it wraps, and a composite to its parts. The target of `readBytes` counts as written. The three other classes are listed as buffers.

**Cost.** Each read of a composite looks at its parts. **Test.** `PlumbingTest`.
