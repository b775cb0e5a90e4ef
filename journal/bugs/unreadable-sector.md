# One unreadable sector kept a warden from repairing itself, and from starting

**Found by** an independent tester (a model). A read error in an audit log left the warden "catching up" for good, and its next start failed.

**Cause.** A read error counted as damage, but the cure, scanning the log, threw the same error. So did reading an index's header.

**Fix.** In both places, bytes that cannot be read count as missing. The cell has the rest.

**Cost.** None. **Test.** `BatchStoreTest.anUnreadableSectorCostsOnlyItsBatchAlsoAtTheNextStart`.
