# async-read-misses-write

**Found by** a model, by reading.

**How it showed.** An asynchronous read waited for its thread, while a faith was written to the file. It gave those bytes with no label.

**Cause.** The label was taken only as the read was asked for.

**Fix.** The channel's thread takes it again after its system call, and so raises the zone that asked.

**Its cost.** One more look at the attributes for each such read.

**Test.** `LateReadsTest`.
