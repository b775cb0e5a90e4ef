# close-fails-after-failover

**Found by** the project's own tests, once, in a full run on a busy machine: `ThreeCopiesTest` failed while it cleaned up.

**How it showed.** Closing an idle guarded connection threw "Unable to close connection properly". A `try` with resources would so fail after its work had been committed.

**Cause.** A data source that leaves a server closes its sockets under the driver, which then cannot send its goodbye. In the test that was a race between
killing the servers and closing the connections, so it looked like a fault of the test alone.

**Fix.** The guard's `close` ignores a failure of I/O at that last step. The session has ended either way.

**Cost.** None.

**Test.** `ThreeCopiesTest.aServiceLeavesAPrimaryThatAnswersButHasLostItsKeeper` now keeps an idle connection through the failover, and closes it. It failed before.
