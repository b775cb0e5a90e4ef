# The engine withheld its own errors' texts

**Found by** an independent tester (a model). Once a plain client had read labelled data, a misspelt column gave only "message withheld".

**Cause.** The message was read after the statement's zone had closed, and the agent hides it there.

**Fix.** `Failures.report` reads it in that zone. The check against the client is unchanged.

**Cost.** None.

**Test.** `ErrorTextsTest`, which failed before. Its first two forms passed without the fix, since messages get labels only in a JVM whose exits have been guarded. The finder's case passes.
