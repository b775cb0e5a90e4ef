# free-keys-deadlock

**Found by** an independent tester (a model).

**How it showed.** Two transactions inserted different rows under the same first key values with `INSERT ... SELECT`. They waited for each other, or one failed with 40P01.

**Cause.** Both wrote the one tombstone that stood for the free keys under a first value.

**Fix.** Each connection files that tombstone under its server process's id, and readers look at that span of numbers. Until the guards of format 1 are shut out, it is still shared.

**Cost.** One tombstone for each writer that finds no committed one that covers its label. A lookup by a key of several columns probes the index once more. Not measured.

**Test.** `FreeKeysTest.insertsUnderOneFirstValueDoNotWaitForEachOther`, which timed out without the fix.
