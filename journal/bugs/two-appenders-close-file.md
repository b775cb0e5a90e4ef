# two-appenders-close-file

**Found by** an independent tester (a model), after [overwritten-file-keeps-members](overwritten-file-keeps-members.md) was mended.

**How it showed.** Two services that appended to one file at once gave it unknown members for good.

**Cause.** One looked between the other's write and its note.

**Fix.** A writer holds `flock` from its look to its note, and a reader that finds a difference looks again under it.

**Cost.** Two more system calls for such a write. It waits up to 5 s for a holder that is paused, or that is another program, and then goes on unlocked.

**Test.** `ForeignFilesTest.servicesThatAppendAtOnceAreNoStrangersToEachOther`.
