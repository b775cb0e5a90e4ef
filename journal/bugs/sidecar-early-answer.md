# sidecar-early-answer

**Found by** an independent tester (a model).

**How it showed.** If a program answered before it had read a large HTTP request, the exchange stalled or ended in a 500.

**Cause.** The sidecar sent the whole request before it read anything. So both ends waited to write, or a failed write hid the answer.

**Fix.** For a request of over 32 KB or of no known length, a second thread reads the answer meanwhile. It is labelled and passed on once the request has ended.
A whole answer with a status from 300 up ends the request. A program that answers over 16 MB before it reads gets its caller a 502.
The connection is not used again, as unread bytes would pass for the next request.

**Wrong first.** The 500 stayed. A failed write forgot the exchange's peer, so that nothing could follow it, and then the answer could not be labelled.

**Test.** `PythonHttpTest.anAnswerMayComeBeforeALargeRequestIsRead`. The second thread's cost was not measured.
