# stock-server-logs-values

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** Guards ran on a server that writes failed statements and their rows to its log.

**Cause.** Only the doctor looked at those settings.

**Fix.** A guard reads the doctor's list for each new connection, in the query that it sends anyway, and refuses with 55000. It cannot set them, as that takes a superuser.

**Cost.** A stock server needs three settings before any guard connects, also one that only observes. A setting that is reloaded later is noticed only by new connections.

**Test.** `OldClientsTest.aServerThatLogsErrorsGetsNoValues`.
