# http-cut-passes-for-whole-without-chunks

**Found by** an independent tester (a model).

**How it showed.** A stream to a plain caller was blocked half-way. Over HTTP/1.0, or with `Connection: close`, the caller saw a clean end.

**Cause.** Such a body has neither chunks nor a length, and Tomcat closed its connection in order.

**Fix.** `TomcatBodies.Reset` resets that connection, before TLS can send its closing message. Tomcat's NIO2 channels cannot be reset, so they only lack that message.

**Cost.** The caller may lose the permitted start of the body too.

**Test.** `StreamedBodiesTest.aCutBodyWithoutChunksFailsAtItsReader`, which failed without the fix. The finder's script passes.
