# diff-opens-unlisted-table

**Found by** the developers, who followed up a lead.

**How it showed.** `policy diff` said that blocked reads of unlabelled rows would open with a new source, though the table was no destination and they stayed blocked.

**Cause.** The replay took a name that the current policy does not list for a route, which needs no entry.

**Fix.** A read that names columns, or whose source the candidate lists as a table, is checked against that entry.

**Cost.** None.

**Still open.** A read of no column of a table that neither policy lists is still said to open. The read itself stays blocked. Its count has the same fields as a route's, so the replay cannot tell
them apart: enforcers would have to report the kind of the source. That changes the audit's records, and was not tried. `CopiesTest.aSourceOpensNoCountOfATableThatIsNotListed` is the expected failure.

**Test.** `CopiesTest.aSourceOpensNoTableThatMayNotHoldItsLabel`, seen to fail without the fix. It was not run against a database.
