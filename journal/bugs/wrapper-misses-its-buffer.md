# wrapper-misses-its-buffer

**Found by** an independent tester (a model).

**How it showed.** Text that went through a `PrintWriter` or the like left no label on the buffer under it.

**Cause.** The way to the buffer ended at `StreamEncoder` and `PrintStream`, which were plumbing. Only containers led anywhere.

**Fix.** Any object with no barriers leads to the stream in its fields.

**Its cost.** A write to a generator or a writer walks that chain.

**Test.** `HoldersTest.aWriterLabelsTheBufferUnderIt`.
