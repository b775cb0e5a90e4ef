# A transaction with one snapshot ran a cast that it could not see

**Found by** reasoning about [the fingerprints](../no-superuser.md).

**How it showed.** With no event triggers, a migration added a cast or an overload that reads a faith. A transaction of ads at repeatable read, open since before, got the faith.

**Cause.** The parser uses the latest catalog, and the fingerprint of the code was read under the transaction's snapshot, which lacks new rows.

**Fix.** Such a transaction reads it through `pmesh.latest_print`, as writes did for triggers. That inserts a row, which a read-only transaction cannot.
There the server sends a notice, and the guard compares on its spare connection before it gives the result. Both happen only where the fingerprint was compared already, so a kept plan pays nothing.

Not taken: counting the index entries that the snapshot hides, since dead and uncommitted ones count too.

**Test.** `UnseenChangeTest.norACastOrAnOverloadThatWasAddedSince`, whose four cases failed without the fix.
