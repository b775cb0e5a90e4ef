# K14: a variable was printed or written after its scope had closed

It was a limit in the manual.

**Cause.** Only loggers asked what a thread in no zone had held before. The standard streams, files and child processes took it for public.

**Fix.** `Exits.writer` gives all of them that label, if the application has a frame on the thread. A library's own writes on such a thread pass.

**What went wrong.** The first version withheld Surefire's reports, which go through standard output on the test's thread. The look at the stack now ends at a test runner.
It also hid the stack traces of `printStackTrace`, which is now cut down as a logger's event is.

**Cost.** Public text that such a thread prints or writes in no zone is blocked too, as nothing tells it from the variable. A zone around the write is the cure.
Tests that wrote files or started nodes between two requests were blocked so. They now run their requests as tasks, as `GuardedProcess.withFaith` does.

## Given up at first

After the enforcer has closed, such a thread is not checked. With no lease every write would be refused, so a program that had ever held data could
not print "done", nor a test suite write a file. Native code, mapped memory and unknown buffers pass no method that can be advised. A write in a later zone is [K8](K8.md).

**Tried.** The thread's past was kept in force after the close. The leak closed. Of 71 tests of files and buffers, one other failed: a program's public "stopped" file was refused.
Before the close a zone around such a write is the cure, but with no lease nothing is allowed. So it was not kept.

**Test.** `AfterTheScopeTest`, and the `after-out` lines of `UnguardedLogsTest`. The open part is `OpenBugsTest.aVariableThatIsWrittenAfterTheEnforcerHasClosed`.

## Fixed

The variable itself now has the label, as in [K8](K8.md), so it is refused after the close and a public line is not. The test is `VariablesAtExitsTest`.
