# vouch-blocked-by-waiting-write

Two servers only. **Found by** an independent tester (a model).

**How it showed.** The lone standby died. A service wrote a category that was new to a table, waited for the standby, and was killed. `pmesh sql vouch --rolled-back` then failed with
`canceling statement due to user request`, and still did two minutes later. Each try left a DECISION in the audit, while rows kept their labels.

**Cause.** The killed guard's raise waits for the standby and holds the table's row in `pmesh.tables`. The vouch must update that row, and nothing ends the wait.

**Fix.** A vouch for a rollback ends the sessions that hold tables' labels and wait for a standby, if none is connected or they have waited 5 s. It leaves all other waiting commits alone.

**Cost.** Such a commit shows although no standby has it. It is nearly always a raise, and nobody is told that it succeeded.

**Left.** An operator who is no superuser cannot see other roles' waits.

**Test.** `HeldLabelsTest.vouchPassesARaiseThatWaitsForADeadStandby`, which was an expected failure. An operator's connection stands in for the killed guard's.
