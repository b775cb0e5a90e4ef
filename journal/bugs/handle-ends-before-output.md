# handle-ends-before-output

**Found by** an independent tester (a model), by reading.

**How it showed.** After `toHandle().onExit()`, a child's output file was still empty.

**Cause.** Since [its output is relayed](running-child-keeps-label.md), only the `Process` waited for the relay.

**A wrong guess.** We thought that a handle could not wait, and changed the test that showed it.

**Fix.** Each handle of a relayed child, also one from `ProcessHandle.of`, answers `onExit` and `isAlive` as its `Process` does.

**What is left.** The file may lag for whoever learns of the child's progress in another way: another process, a message from the child, or a pid that is no longer listed.
A handle has no status, so only the `Process` tells that output was stopped.

**Test.** `RepliesTest.aRunningChildFollowsItsEntry` and `aStatelessCommandPassesOnOnlyWhatItWasGiven`.
