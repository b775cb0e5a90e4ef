# retyped-column-read-wrongly

**Found by** an independent tester (a model).

**How it showed.** After a `numeric` became `text`, an unguarded `SqlClient` read `02134` as 2134, and never answered for `N1 9GU`.

**Cause.** It has the server print some columns, which hid their types from the server's check of a cached plan.

**Fix.** Each printed column comes with a null of its own type. If an answer's types are not the expected ones, or the query fails, the pool runs it and the text is described again.

**Cost.** One null for each such column, for unguarded clients only.

**Test.** `SqlClientTest.anUnguardedClientNoticesThatAColumnWasRetyped`.
