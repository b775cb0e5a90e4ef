# Free keys lose their label until guards of format 1 are shut out (open)

**Found by** the developer (a model) who fixed [free-key-taken-meanwhile](free-key-taken-meanwhile.md) and [rollback-drops-free-keys](rollback-drops-free-keys.md).

**How it shows.** Both leaks remain for keys that the insert does not list, in a database that was migrated from format 1, until `pmesh sql close`.

**Cause.** Their fix commits a tombstone before the insert. While format 1 is served, a slot has one tombstone, which the inserting transaction may have locked.

**No fix was tried.** Guards of format 1 label no free keys at all, so only closing the database ends the leak.

**Test.** Both cases of `EnrolledSampleTest.aKeyThatAnInsertLeavesFreeBeforeItIsClosedHasTheLabel` are expected to fail.
