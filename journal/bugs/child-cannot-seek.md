# child-cannot-seek

Open, rank 3.

**Found by** an independent tester (a model), with [relay-reorders-output](relay-reorders-output.md). A child whose output is redirected to a file gets a pipe, so `dd seek=1` fails.

**Why it stays.** A child that holds the file writes with no check and [no label first](running-child-keeps-label.md). A scratch file that is copied at the child's end could be sought in, but nobody could follow the output meanwhile, and a child that runs for good would deliver nothing.

**Test.** `files.OpenBugsTest.aChildThatSeeksInItsOutput` is expected to fail.
