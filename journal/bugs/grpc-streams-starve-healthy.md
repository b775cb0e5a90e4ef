# A healthy instance with four open streams got no calls

Found by an independent tester (a model). All 500 unary calls went to the other instance, which was failing.

**Cause.** Streams counted as calls that wait for an answer, and only the end of a call counted as one.

**Fix.** Only unary calls count as open, and any message shows that the instance is alive. Counting a stream until its first message would have left the same bug
for a quiet watch or a long upload.

**Cost.** A channel that carries only streams gives a frozen instance its turns until the connection closes.

**Test.** `ChannelsTest.openStreamsCostNoInstanceItsTurns`.
