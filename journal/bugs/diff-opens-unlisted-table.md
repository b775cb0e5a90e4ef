# diff-opens-unlisted-table

**Found by** the developers, who followed up a lead.

**How it showed.** `policy diff` said that blocked reads of unlabelled rows would open with a new source, though the table was no destination and they stayed blocked.

**Cause.** The replay took a name that the current policy does not list for a route, which needs no entry.

**Fix.** A read that names columns, or whose source the candidate lists as a table, is checked against that entry.

**Cost.** None.

**Second fix.** A read of no column of a table that neither policy listed was still said to open, as its count looked like a route's. Such a count now keeps the table's
[qualifier](../source-names.md). `CopiesTest.aSourceOpensNoCountOfATableThatIsNotListed` was expected to fail before, with a bare name in its count.

**Test.** `CopiesTest.aSourceOpensNoTableThatMayNotHoldItsLabel`, seen to fail without the fix. It was not run against a database.
