# status-ignores-audit-lag

**Found by** an independent tester (a model).

**How it showed.** A warden was cut from the two others of its cell. `status` showed a lag of 39 s and exited with 0, the sign to restart the next node.

**Cause.** A warden that has once caught up says so until it restarts, and `status` did not look at the lag.

**Fix.** `status` fails, and names the warden, if the lag is over 10 s. `/health/ready` is unchanged, or one dead warden would make its peers unready.

**Cost.** `status` also fails while a sweep is that slow, as when an heir copies a large retiring cell.

**Test.** `StatusTextTest.aWardenThatHasStoppedCopyingIsNotHealthy`.
