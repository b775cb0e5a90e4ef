# A large query or batch hung for good

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** With 150,000 keys in `= ANY (?)`, or a batch whose entries insert 5,000 rows each, client and server both
waited to write. No timeout ended that.

**Cause.** The driver sends a statement and its probe before it reads, and the probe repeats the keys. For a batch it leaves
room for one returned row for each entry, and the guard's statement returns one for each row written.

**Fix.** A probe of over 32 KB has a round trip of its own. Only entries that write one row at most are sent ahead.

**Cost.** A round trip for such a probe, and for each such entry.

**Test.** `BulkTest`.
