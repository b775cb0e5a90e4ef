# A worker's metrics counted the rows of others' queries

Found by an independent tester (a model), in [the check of Trino](../check-of-trino.md).

**Problem.** A worker's own port served `/metrics` and `/v1/thread` to anybody who sent a user's name, with no certificate. `SqlTaskManager_OutputPositions` rose by 34 when another client selected the 34 members of one faith.
The doctor asked only the coordinator, and found nothing.

**Fix.** Every node refuses a bare user's name, and the doctor asks each. Trino's `/v1/status` still shows anybody how much memory queries use, as the manual says.
