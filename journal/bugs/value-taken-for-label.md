# An old client's value went into the label column

**Found by** an independent tester (a model).

**How it showed.** A migration added a column to an open table. A client with no guard ran `INSERT INTO t VALUES (2, 'b', 'hello')`, which succeeded and left the new column null. Guards' scans of the table were then blocked.

**Cause.** The third column was `pmesh_label`. The trigger took the value for a restored row's label, and joined it into the high-water label.

**Fix.** An undeclared insert fails unless each part of the label that it brings is in some table's high-water label. So `INSERT ... SELECT *` still copies rows with their labels.

A null, `-` or `*` in that place still passed, until [a second fix](open-table-positional-insert.md).

**Test.** `GradualEnrolmentTest.aValueThatIsMeantForALaterColumnIsNotTakenForALabel`.
