# A statement sent to a server that had gone silent hung

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** After the primary was cut off, a statement on an open connection had no answer and no error a minute
later.

**Cause.** The sockets relied on keep-alive probes, which Linux does not send while bytes wait to be acknowledged.

**Fix.** One thread asks the kernel about each of the driver's sockets every second (`TCP_INFO`). It closes one that has had
no acknowledgement for 10 s in spite of repeated tries. This holds for guards and for clients of the query engine.

`TCP_USER_TIMEOUT` would have been shorter, but it also cuts a server that is alive and not reading, as with a large batch
behind a row lock. Java hides a socket's descriptor, so it is found by its ports.

**Cost.** A system call for each connection and second, and a pass over the open descriptors for each new one. Only on Linux.

**Test.** `SilentServerTest`, in which a filter on a socket drops its packets.
