# vouch-blocked-by-waiting-write

**Open,** rank 3. Two servers only. **Found by** an independent tester (a model).

**How it showed.** The lone standby died. A service wrote a category that was new to a table, waited for the standby, and was killed. `pmesh sql vouch --rolled-back` then failed with
`canceling statement due to user request`, and still did two minutes later. Each try left a DECISION in the audit, while rows kept their labels.

**Cause.** The killed guard's raise waits for the standby and holds the table's row in `pmesh.tables`. The vouch must update that row, and nothing ends the wait.

**Way out.** Run `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'`, then vouch again.

**Why it is open.** No fix was tried. The vouch could end such backends itself, but that makes commits visible that no standby has, also those of live services, and there was no time to test that under faults.

**Test.** `OpenWaitsTest.vouchPassesARaiseThatWaitsForADeadStandby`, expected to fail. An operator's connection stands in for the killed guard's. It checks the way out too.
