# A replaced root that woke late took its seat back

**Found by** an independent tester (a model). After a freeze of over a minute, or in a planned move, the old process joined again and the new one exited.

**Cause.** Ratis shuts down after a long pause, and when its peer is removed. The root then started a new incarnation, which had forgotten
that it ever had a seat, and only members noticed that they were replaced.

**Fix.** A process remembers the roster that last seated it. If a later roster has its name at another address, it exits, in any phase.
Reports may be stale, and Raft's configuration changes before the roster does. So the leader also refuses to admit such a process.

**Cost.** If the replacement dies halfway through its admission, the old process waits until one of the two is started again.

**Tests.** `MembershipTest.aReplacedProcessThatHasStartedOverStillStopsAndANewProcessDoesNot` and
`ReplicaTest.aProcessThatHadTheSeatIsAdmittedOnlyIfNoOtherHasTakenIt`.
