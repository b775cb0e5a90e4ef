# library-future-unlabelled

**Found by** a model that read the code. A future that a library completed in no zone, with a value from its own state, had no label.

**Cause.** The future gets all that the completing thread has read, so what was missing was the label of that state. The test's was a Netty buffer, which [now has one](plumbing-holds-data.md). Replies from sockets raise the whole process, and unlisted libraries have barriers.

**What is left** is a listed framework's state that no barrier sees, which is [unseen-places](unseen-places.md). To give each such future all that the process has held would label every public reply of an asynchronous client.

**Test.** `OpenBugsTest.aFutureThatALibraryCompletesInNoZone`.
