# A listed file got religion after the tightening was acknowledged

Found by an independent tester (a model). Requests wrote to a shared gzip stream or Jackson generator while that was allowed. After the
tightening, code in no zone closed it, and only then did the faith reach the file.

**Cause.** These buffers cannot be flushed for each write, so the guard checked when data entered them, and kept nothing. The real write came from code
that held no data. Over a socket there was no check at all, and Jackson's field names and raw text had none anywhere.

**Fix.** The label stays in the exit's `Backlog` (see [shared-writer](shared-writer.md)) until the generator is flushed or the compressor closed.
The late write is then a hand-over like any other, and fenced. A compressor gets the label whichever layer above it is written, since
another thread may push the bytes down. A zip entry's name counts too, as it is written again at the archive's end.

**Cost.** After a tightening, or once the enforcer is closed, closing such a stream fails and the file is cut short. Public data in the same buffer is lost with it.

**Tests.** `SharedBuffersTest.whatABufferKeptIsCheckedWhenItLeaves` and `aGeneratorThatHasBeenFlushedLeavesNoLabelOnItsFile`.
