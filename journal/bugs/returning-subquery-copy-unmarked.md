# returning-subquery-copy-unmarked

**Found by** an independent tester (a model), in the fix for [indirect-copy-follows-other-member](indirect-copy-follows-other-member.md).

**How it showed.** `WITH w AS (UPDATE members ... RETURNING (SELECT members.city) z) INSERT` put her city into his row with no mark.

**Cause.** A target's rows counted only if a column of theirs was read by the `RETURNING` clause itself. A subquery there has clauses of its own. A plain write's result had the same flaw.

**Fix.** Any `RETURNING` list makes them count.

**Test.** `IndirectCopiesTest.whatAStatementCopiesIntoHisRowStaysHers`.
