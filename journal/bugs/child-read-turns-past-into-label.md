# child-read-turns-past-into-label

**Found by** an independent tester (a model).

**How it showed.** A thread left a request with religion, ran a command with constant arguments in no zone, and read its output. Each later public request on it had religion. Reading the empty error stream of a child that another thread had fed did the same.

**Cause.** A child gets its starter's past, and `ChildPipe` gives that to each reader as a label, even at the end of the stream. A past does not enter later zones, but a kept label does. It came with the fix that labels a child's output, which stays, as that was a leak.

**A fix was tried and undone.** It kept the starter's past a past if each word of the command was a string literal, and the child got no folder, environment, input file or pipeline. That leaked: see [constant-command-drops-label](constant-command-drops-label.md). Literal words do not show that the output is free of the past.

**Why it stays.** `echo home` and `echo quaker` after the same request differ only in their word, and the second must raise. An empty stream is an answer too, as from `grep`.
So the label is the rule at work, and no agent can tell the harmless command. In a zone of its own a command gets no past. The trail now names "the output of a child process".

**Test.** `AfterTheScopeTest.theOutputOfACommandThatGotOnlyThePast` has the origin and the cure.
