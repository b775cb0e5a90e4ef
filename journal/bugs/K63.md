# K63

Open, rank 3. Its cause was read from the code, and no fix was built.

**How it shows.** Once a process has held a faith, a public request cannot connect to ads through a non-blocking client that has no adapter.

**Why it stays.** One thread and its buffers serve all that client's requests, so a write to its socket may hold any of their data. It is checked under all that the process has held. See also [reply-raises-process](reply-raises-process.md).

**Test.** `files.OpenBugsTest.publicDataThroughAClientThatDoesNotBlock` is expected to fail.
