# own-valve-answers-unchecked

**Found by** an independent tester (a model), on the fix for [own-valves](own-valves.md).

**How it showed.** A valve read a faith from the session and answered by itself, with a body or a redirect. A plain caller for ads got it.

**Cause.** The fix gave valves the request's zone, and still Tomcat's bare response. Only the filter checked a response, and it never ran.

**Fix.** `ValveAnswers` makes a hand-over of the headers and of each piece, where Tomcat passes them to the connection, as long as the filter has not had the request.

**Cost.** Each such piece is flushed.

**Test.** `ListenersTest.whatAValveAnswersItselfIsChecked`. It was not run without the fix, but the finder's script was, and passes now.
