# K16: a future that a library's thread completes in no zone has no label

It was a limit in the manual. **It is open.** A library's task on a pool now [raises its request](task-that-lost-zone-leaks.md); a thread that the library starts does not.

**Tried.** A future that the application completes with no zone and no label got all that the process has held. That closes the leak, and no test of the test kit objects.
It was not kept: after one faith, each public request that waits for a callback client would gain religion, with no way to say otherwise.

**Left to try.** The label of the zone that made the future. That needs advice on each future's constructor, and misses one that was made outside the request, as in the test.

**Test.** `OpenBugsTest.aFutureThatAThreadInNoZoneCompletes`, expected to fail.
