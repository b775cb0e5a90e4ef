# child-reader-buffer-unlabelled

**Found by** an independent tester (a model).

**How it showed.** Requests shared a child's `inputReader()`. One with religion fed two lines and read one. A public request read the second and wrote it to ads.

**Cause.** `ChildPipe` raises only the thread that fills the buffer.

A shared reader over a labelled file had the same leak.

**Fix.** `ReadAhead` notes which of the JDK's readers a thread is filling. A read of a file or a child gives its label to each of them, before their buffers show the bytes. Whoever takes from such a reader gains it. A library's own buffer, such as a JSON parser's, is still a store that the agent does not know (K11).

**Cost.** Once any reader has a label, each read from one of these classes looks in a weak table. That was not measured. A reader keeps its label for life.

**Tests.** `AfterTheScopeTest.aLineThatARequestHasLeftInAChildsReader`, and in `ReadBackTest`: `whatAnEarlierRequestHasLeftInAReader`, `whatAnEarlierRequestHasLeftInADecoder` and `aLineThatFollowsFromAnotherReadersBuffer`.

**Rejected.** Marking a reader when its read returns is too late: another thread may have taken from the buffer by then.
