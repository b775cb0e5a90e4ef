# file-reads-much-slower

**Found by** an independent tester (a model).

**How it showed.** The finder's 200,000 calls of `RandomAccessFile.readInt` took 9 to 12 s on a file with a label and 2 s or more on a public one, against 0.47 s before labels were stored with files.

**Cause.** The label is looked up after each read, as another process may have raised it. That made four system calls and decoded the label.

**Fix.** One call lists the attributes. Their names are hashes of their labels, so an open file keeps its label while they stay the same. It was not timed again.

**Open.** That one call, which a public file pays too. Without it a reader would miss what another process has just written.

**Test.** `LabelLookupsTest` counts the calls. Its bound of under two a read failed without the fix, and that of under one is expected to fail.
