# same-member-copies-marked

**Found by** an independent tester (a model), in the fix for [indirect-copy-follows-other-member](indirect-copy-follows-other-member.md).

**How it showed.** Rows with only their own member's data were marked: by a `MERGE` with brackets around its condition, a history trigger over a transition table, one that selects the member from a table, and `WITH gone AS (DELETE ...) INSERT`.

**Cause.** None of these was seen as tied.

**Fix.** They are now. A transition table ties only if its rows go nowhere but into inserts, and `NEW` and `OLD` then tie nothing.

**What is left.** A member that passes through a variable is not followed. That belongs to marked-rows-stay-closed.

**Test.** `IndirectCopiesTest`.
