# child-output-pipe-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A request fed a faith to a standing helper, and the thread that logs the helper's output wrote it to a log for ads.

**Cause.** Nothing tied a child's pipes to its input.

**Fix.** Each read of its output or error gains all that it has been given. The label is on the stream and not the descriptor, as the JDK drains the pipe into memory when the child ends.

**Cost.** A helper that requests share raises all its later readers, as a queue does.

**Test.** `ReadBackTest.aChildsPipeHasTheLabelOfWhatItWasFed`. It failed without the fix.
