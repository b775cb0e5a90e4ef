# partition-loses-row-security

**Found by** an independent tester (a model).

**How it showed.** After `sql unenrol`, a role read salaries in a partition whose row security had kept it out.

**Cause.** Only the parent's settings were recorded, and every partition's were switched off.

**Fix.** Each relation notes its own settings. Views on partitions get theirs back too. See [row security](../row-security.md).

**Cost.** Partitions that an earlier format closed have no record, and get their table's settings.

**Test.** `RowSecurityTest.enrollingAndUnenrollingLeavesAnEqualDump`.
