# A running import undid a later withdrawal

**Found by** an independent tester (a model). A member withdrew while 600,000 grants were imported, with hers at the end.

**Cause.** Each batch of 20,000 fetched a new stamp.

**Fix.** All batches share one `Outset`. The registry keeps it under the file's digest until a run ends, so a repeated run shares it too. Grants that lift a withdrawal go first, while the roots still remember who has withdrawn since.

**Cost.** The file is read four times, and the command holds its choices in memory. A row that a later one reverses is not audited.

**Test.** `RepeatedImportTest`.
