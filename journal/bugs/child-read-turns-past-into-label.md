# child-read-turns-past-into-label

**Found by** an independent tester (a model).

**How it showed.** A thread left a request with religion, ran a command with constant arguments in no zone, and read its output. Each later public request on it had religion. Reading the empty error stream of a child that another thread had fed did the same.

**Cause.** A child gets its starter's past, and `ChildPipe` gives that to each reader as a label, even at the end of the stream. A past does not enter later zones, but a kept label does. It came with the fix that labels a child's output, which stays, as that was a leak.

**Open. A fix was tried and undone.** It kept the starter's past a past if each word of the command was a string literal, and the child got no folder, environment, input file or pipeline. That leaked: see [constant-command-drops-label](constant-command-drops-label.md). Literal words do not show that the output is free of the past.

**Test.** `AfterTheScopeTest.theOutputOfACommandThatGotOnlyThePast` is expected to fail. The empty stream has no test.
