# upsert-keeps-former-members-data

**Found by** an independent tester (a model), after [copy-follows-other-member](copy-follows-other-member.md) was mended.

**How it showed.** `ON CONFLICT (id) DO UPDATE SET member = excluded.member` gave him her row unmarked. A copy that was tied to the proposed row could land in anybody's.

**Cause.** An upsert was judged by the row that it proposes, and not by the one that it finds.

**Fix.** Unless the conflict is on a key with the member's column, the server marks each row whose member is not the proposed one. Any other assignment of that column marks all.

**Test.** `StrangersRowsTest.anUpsertMarksTheRowsThatItFindsUnderAnotherMember`.
