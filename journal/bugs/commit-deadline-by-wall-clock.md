# commit-deadline-by-wall-clock

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** If the server's clock steps back, a frozen guard's commit can land after a fence.

**Cause.** `pmesh.before` compares a deadline with `clock_timestamp()`.

**Fix.** A guard samples the machine's uptime with the wall clock, and a commit to a table with purposes must meet its deadline by both. `pmesh.uptime` reads `/proc/uptime`.

| Not taken | Why |
| --- | --- |
| The uptime alone | It can leave out a pause of the machine, which the wall clock makes up for later. And a sample from another machine would give no deadline at all. |
| Keep the latest time in a sequence, and refuse an earlier one | An idle server never sees the step, and each write would take one more lock. |
| Have the fence end the guard's sessions | The roots have no login to any database, and a database that is away would hold up every fence. |
| A timeout of the server's | Its timer is monotonic, but its handler then compares wall times. |

**Cost.** One more parameter for each write of one key, and one read of that file for a commit to a table that is no carrier. Neither was timed.

**Left.** Only a superuser can read that file, so a database that its owner enrolled, or that is not on Linux, has only the wall clock. SQL has no other.
The late row has its label, and guards give nobody a row that its table may no longer hold. So it reaches only the clients of an open table.

**Test.** `ClocksAndCopiesTest`, which sets the clock back inside one function. Its case with no superuser is expected to fail.
A first case for transactions replaced `pmesh.uptime` while one was open, and the server went on using the old function.
