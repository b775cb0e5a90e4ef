# stand-in-empty-row-in-join

**How it showed.** The stand-in counted a join as failed if one of its rows had a payload of 0 bytes, though the answer was right.

**Cause.** Sizes are drawn log-normally and rounded, so a loaded row can be empty. The check of joins took an empty payload for a missing one. The check of single reads did not.

**Fix.** In both, only a null is missing.

**Test.** `EmptyRowsTest`. Without the fix, 12 of its joins fail.
