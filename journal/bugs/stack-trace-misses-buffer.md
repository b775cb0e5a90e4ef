# stack-trace-misses-buffer

**Found by** an independent tester (a model). `printStackTrace(printStream)` and a kept `Channels.newChannel(out)` left no label on the buffer under them.

**Cause.** A `PrintStream` argument did not count as written, and the channel is plumbing.

**Fix.** It counts now. The channel stamps its stream from inside, and the reading one reads its own.

**Cost.** One stamp for each such write. **Test.** `PlumbingTest.aBufferBehindAStackTraceOrAChannel`.
