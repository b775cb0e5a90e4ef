# unassigned-row-changes-hands

**Found by** an independent tester (a model), after [copy-follows-other-member](copy-follows-other-member.md) was mended.

**How it showed.** `SET member = NULL` and then `SET member = 41` gave him her row unmarked.

**Cause.** A null counted as no value for the column, and a row with no member may be given one.

**Fix.** A null is a value like any that cannot be told beforehand, so the row is marked as it loses its member. One that never had any can still be claimed.

**Test.** `StrangersRowsTest.aRowThatHasNoMemberForAWhileKeepsHerData`.
