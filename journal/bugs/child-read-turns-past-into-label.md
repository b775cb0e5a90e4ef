# child-read-turns-past-into-label

**Found by** an independent tester (a model).

**How it showed.** A thread left a request with religion, ran a command with constant arguments in no zone, and read its output. Each later public request on it had religion. Reading the empty error stream of a child that another thread had fed did the same.

**Cause.** A child gets its starter's past, and `ChildPipe` gives that to each reader as a label, even at the end of the stream. A past does not enter later zones, but a kept label does. It came with the fix that labels a child's output, which stays, as that was a leak.

**Fix.** If each word of the command is a string literal, and the child gets no folder, environment, input file or pipeline, its starter's past stays a past (`Intake`). A reader in no zone that has that past gains nothing. Any other reader gains the label as before.

**What stays blocked, and why.** A computed word may be a variable from the zone that was left, and the output may repeat it. That includes the words into which `Runtime.exec` splits one string. An empty stream of a child that was fed labelled data tells something too, as with `grep`.

**Cost.** One look at the stack for each child that such code starts.

**Tests.** In `AfterTheScopeTest`: `theOutputOfACommandThatGotOnlyThePast`, `theOutputOfACommandThatMayHaveGotAVariable` and `aReaderThatLacksTheStartersPastGainsIt`.
