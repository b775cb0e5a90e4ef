# sqlclient-drops-member

**Found by** an independent tester (a model).

**How it showed.** Rows that `SqlClient` read on its pool reached ads after their member's withdrawal.

**Cause.** The caller's zone was raised by the audit's trail, which names no members.

**Fix.** It gains the whole label of the statement's zone.

**Cost.** None.

**Test.** `SqlClientTest.whatThePoolReadsKeepsItsMember`.
