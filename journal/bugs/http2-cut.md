# http2-cut

**Found by** an independent tester (a model).

**How it showed.** Over HTTP/2, a body that the mesh stopped ended cleanly for a plain caller, with the application's error page appended.

**Cause.** Tomcat includes its error page in a response that has begun, and the filter took that for the application's include. And Tomcat ends an HTTP/2 stream in order before it resets it.

**Fix.** The filter drops that include, which also wrote bare bytes among frames after an asynchronous timeout. `TomcatBodies` aborts a broken response in place of finishing it.

**What failed.** `CLOSE_NOW` alone, as the finder suggested, changed nothing on HTTP/2: `StreamProcessor.service` ends the stream whatever the error. That is now skipped for a response that the mesh cut.

**Cost.** None.

**Test.** `StreamedBodiesTest.aCutBodyFailsAtAPlainCallerAndGetsNoErrorPage`.
