# K16: a future that a library's thread completes in no zone had no label

It was a limit in the manual. A library's task on a pool [raises its request](task-that-lost-zone-leaks.md).

**What failed.** A future that the application completes with no zone and no label got all that the process has held. That closes the leak,
but after one faith each public request that waits for a callback client would gain religion, with no way to say otherwise.

**Fix.** A future remembers the request that made it. If the application completes it in no zone, it gets that request's label as it is then, since the request may read after it makes the future.
A thread that a library starts for a request's call gets the label and no zone, as a library's task on a pool does.

**Not taken.** The maker's label also when a library completes the future. A client that connects in its first request keeps such a future for all later ones.

**Cost.** Each future that a request makes has a mark from the start, and keeps its zone alive. A client whose `connect` starts a thread inside a labelled request has that label on the thread for good. Nothing was timed.

**Test.** `LibraryCallbacksTest`.

## Given up at first

A callback on a thread that was there before the request, with a future that no request made. The data gets there in a captured variable or a library's field, so this is [K55](K11.md).
The agent sees one call, `complete(value)`, from code with no zone, the same for a faith and for the weather. The only label that is safe for it is the one that failed above.
The test is `OpenBugsTest.aFutureThatIsMadeAndCompletedInNoZone`.

## Fixed

A lambda or anonymous class that labelled code makes keeps that label, and gives it to whoever runs it. See the [barriers](../heap-barriers.md). The test is `SharedPlacesTest.aCallbackHasTheLabelOfWhatItCapturedOnAnyThread`.
