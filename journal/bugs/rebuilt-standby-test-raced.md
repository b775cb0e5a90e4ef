# rebuilt-standby-test-raced

**Found by** a full run of the tests.

**How it showed.** `CrashRecoveryTest.aStandbyThatWasRebuiltSinceTheLastWriteKeepsExactLabels` expects a read under the table's label, which is an open bug. Once the read was refused instead, until a vouch.

**Cause,** from reading `Place.commitsSince`; it was not forced. A standby counts as rebuilt if its folder is newer than the last token. `pg_stat_file` gives whole seconds, so a folder
from the token's own second looks older. The standby then seems to have restarted, and the guard rightly asks an operator. The window grew when a folder's age
became the start of its backup, and no longer the server's first start.

**Fix.** The test rebuilds in a later second. Its assertions are unchanged.
