# stock-server-logs-values

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** Guards ran on a server that writes failed statements and their rows to its log.

**Cause.** Only the doctor looked at those settings.

**Fix.** A guard reads the doctor's list for each new connection, in the query that it sends anyway, and refuses with 55000. It cannot set them, as that takes a superuser.

**Cost.** A stock server needs three settings before any guard connects, also one that only observes.

**The second fix.** Logging that was switched on later stopped only new connections. Each session of a guard now makes the quiet values its own (`pmesh.keep_log_quiet`), and no reload overrides those.
`SqlClient` copies a session's settings into its pipes' logins, where these would have been refused, so it leaves them out and calls that function too.

**Left.** Only a superuser may set them, and behind a pooler a guard has no session. No check can replace that, since the server logs a statement before it runs any of it.

**Test.** `OldClientsTest.aServerThatLogsErrorsGetsNoValues` and `LaterLoggingTest`, whose case with no superuser is expected to fail.
