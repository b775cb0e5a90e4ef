# dropped-database-stops-fences

**Found by** an independent tester (a model), in the fix for [open-tables-unfenced](open-tables-unfenced.md).

**How it showed.** A database with an open table was dropped, and its sink left the policy. Every later `policy apply` and member's choice exited with 1, while `status` said "fenced".

**Cause.** Only an enrolment or unenrolment of that database took its notes back. Every fence asked about every table, and `status` about none.

**Fix.** `pmesh sql unenrol --gone NAME` takes them back with an audit record, and the error names it. A note has its sink's purposes, so a choice is held up only by a table whose clients need consent. `status` says that the version is not fenced.

**Cost.** One command after such a drop. The roots cannot tell a database that is gone from one that they never reach.

**Test.** `OwnersCommandsTest`.
