# handed-over-history-unmarked

**Found by** an independent tester (a model), in the fix for [indirect-copy-follows-other-member](indirect-copy-follows-other-member.md).

**How it showed.** A `MERGE` or a write inside `WITH` gave her row to him, and a history trigger stored her old value under `NEW`'s member with no mark.

**Cause.** `NEW` and `OLD` count as one member's, and only a plain `UPDATE` was looked at for a change of hands.

**Fix.** If anything else may set the member's column in a table, all that its triggers write from those rows is marked.

**Test.** `IndirectCopiesTest.whatATriggerCopiesIntoHisRowStaysHers`.
