# Abandoned requests stopped all HTTP into a program

**Found by** an independent tester (a model).

**How it showed.** After callers had given up on 200 long polls, no request was served.

**Cause.** Each held one of Tomcat's 200 threads, which waited on the program and never looked at its caller.

**Fix.** `Departure` asks the kernel twice a second about the callers of slow requests. The calling sidecar then cancels its call, and the called one closes its sending side toward the program. It does not close both at once: that would end the token of a program that is still at work, whose next reply would raise all later requests. There are now up to 2,000 threads.

**Cost.** A client that closes its sending side and waits over half a second for its answer counts as gone.

**Test.** `PythonHttpTest.aProgramLearnsThatItsCallerHasGone`.
