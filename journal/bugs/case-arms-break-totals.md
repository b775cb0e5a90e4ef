# case-arms-break-totals

**Found by** an independent tester (a model), after [nine-member-total](nine-member-total.md) was mended.

**How it showed.** `sum(coalesce(age, CASE WHEN city::int > 3 ...))` failed on a cast that PostgreSQL never runs, and a `CASE` of 250 parameters needed too many.

**Cause.** The arms' conditions were computed outside the `coalesce`, and each repeats those before it.

**Fix.** A call with a `CASE` that may be skipped, or whose arms times its tokens pass 10,000, makes no total. It counts as `max` does.

**Cost.** Anybody's withdrawal ends such a query while it is open.

**Test.** `WithdrawnMembersTest.aTotalOutlastsAWithdrawalOnlyIfItIsOfMoreThanEightMembers`.
