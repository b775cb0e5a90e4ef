# commit-deadline-by-wall-clock

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** If the server's clock steps back, a frozen guard's commit can land after a fence.

**Cause.** `pmesh.before` compares a deadline with `clock_timestamp()`.

## Open

These were weighed on paper.

| Fix | Why not |
| --- | --- |
| Another clock | SQL has no monotonic one. `/proc/uptime` takes a superuser, Linux and a file read in each write. |
| Keep the latest time in a sequence, and refuse an earlier one | An idle server never sees the step, and each write would take one more lock. |
| Have the fence end the guard's sessions | The roots have no login to any database, and a database that is away would hold up every fence. |

The late row has its label, and guards give nobody a row that its table may no longer hold. So it is stored where it may not be, and reaches only the clients of an open table.

**Test.** `OpenClocksAndCopiesTest`, expected to fail. It sets the clock back inside that one function.
