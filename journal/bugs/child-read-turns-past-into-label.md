# child-read-turns-past-into-label

**Found by** an independent tester (a model).

**How it showed.** A thread left a request with religion, ran a command with constant arguments in no zone, and read its output. Each later public request on it had religion. Reading the empty error stream of a child that another thread had fed did the same.

**Cause.** A child gets its starter's past, and `ChildPipe` gives that to each reader as a label, even at the end of the stream. A past does not enter later zones, but a kept label does. It came with the fix that labels a child's output, which stays, as that was a leak.

**Open.** There was no time to try a fix.

**Test.** `AfterTheScopeTest.theOutputOfACommandThatGotOnlyThePast` is expected to fail. The empty stream has no test.
