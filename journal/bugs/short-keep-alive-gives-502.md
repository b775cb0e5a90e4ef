# A sidecar sent requests on connections that its program had closed

**Found by** an independent tester (a model).

**How it showed.** A Python server closed idle connections after 0.2 s. Of eight posts 0.5 s apart, every other got a 502 and never arrived.

**Cause.** Before using a connection again, the sidecar looked for waiting bytes, and the end of a stream has none. It assumed that no server closes within a second.

**Fix.** It asks the kernel for the connection's state. The library's own check was not taken, since it waits a millisecond on each sound connection.
A close can still cross a request. So `IdleLimit` halves the time for which connections are kept whenever the program has closed one sooner, for ten minutes. A `GET`, `HEAD` or `OPTIONS` with no body and no byte of an answer is sent again.

**Left.** A post that crosses a close gets a 502. Nothing shows whether the program had read it, and it must not run twice.

**Test.** `ClosedConnectionsTest`.
