# stall-after-block

**Found by** an independent tester (a model).

**How it showed.** After a blocked event stream, the caller's next request waited 30 s.

**Cause.** The 403 was complete, so the client used the connection again, but nobody had completed the asynchronous request.

**Fix.** `Suspension` completes the request once the mesh has stopped its response and no servlet runs for it. The application's own `complete` or `dispatch` then does nothing.

**What failed.** At first a task that threw after this failed an unrelated request, as Tomcat marks the recycled response. An existing test showed it. Such a failure is now logged and kept from Tomcat, and late headers are not passed on.

**Cost.** A task that goes on after the denial finds its request ended, as after a caller that has gone.

**Test.** `StreamedBodiesTest.aBlockEndsAnAsynchronousRequestThatNobodyCompletes`.
