# child-reader-buffer-unlabelled

**Found by** an independent tester (a model).

**How it showed.** Requests shared a child's `inputReader()`. One with religion fed two lines and read one. A public request read the second and wrote it to ads.

**Cause.** `ChildPipe` raises only the thread that fills the buffer.

**Open.** There was no time to try a fix.

**Test.** `AfterTheScopeTest.aLineThatARequestHasLeftInAChildsReader` is expected to fail.
