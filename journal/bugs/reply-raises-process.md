# reply-raises-process

Open, rank 3. Its cause was read from the code, and no fix was built.

**How it shows.** A non-blocking client with no adapter reads from a peer that was once sent a faith. Every later request of the process has that label.

**Why it stays.** The client's thread reads for any request, and hands the bytes on through its own state, which has no barriers. To raise only the request that asked takes an adapter for that client.

**Test.** `RepliesTest.aRequestThatAsksNoPeerAfterAClientsThreadHasReadFromOne` is expected to fail.
