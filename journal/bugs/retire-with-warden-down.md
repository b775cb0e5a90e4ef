# `retire-cell` with a warden down hung, and took the heir out of service

**Found by** an independent tester (a model). The command ignored `--timeout`, and the heir's three sound wardens answered no query until the dead one was back.

**Cause.** The first step was committed before any warden was asked, and the waits had no end. `Repair` wanted a sweep of every peer,
the retiring ones included, before it would answer.

**Fix.** Nothing is changed until all six answer, and the command fails once one has been silent for the timeout. A copy that only takes long
is still waited for. Answering needs only the own cell, since a retiring cell is still asked for its records. Only the retirement waits for
the rest.

**Cost.** None. A retirement that has begun still cannot be called off.

**Tests.** `ProgressTest.anAdminGivenOneRootOutlivesItAndRetiresNoCellThatLacksAWarden` and
`RepairTest.aRetiringWardenThatIsDownHoldsUpOnlyTheRetirement`.
`RetirementTest` is expected to fail. A step back would need a count of its own, since wardens give restored roots the furthest step that they remember.
