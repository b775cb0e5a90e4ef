# The engine ignored `statement_timeout` while it described a statement

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A write with `RETURNING` waited for a migration's lock for as long as that lasted.

**Cause.** Descriptions ran outside what the supervisor watches, and the driver does not count one as a statement that can be
cancelled.

**Fix.** Every description runs under the supervisor, and is cancelled through the connection.

**Cost.** None.

**Test.** `AsPostgresTest.timeoutEndsADescriptionThatWaitsForALock`.
