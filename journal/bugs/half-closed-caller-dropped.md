# A sidecar dropped a caller that had closed only its sending side

**Found by** an independent tester (a model), by reading.

**How it showed.** A program that shut its socket down for writing after a request got no answer that took over half a second.

**Cause.** Any end of its stream was taken for its leaving.

**Fix.** On loopback the kernel says whether a process still has the socket, and only one that nobody has is gone. From afar the two look the same, so the program is told of that end as it would be directly, and has a minute to answer.

**Cost.** None.

**Test.** `PythonHttpTest.aCallerThatHasClosedOnlyItsSendingSideStillGetsItsAnswer`.
