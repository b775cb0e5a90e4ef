# one-marked-row-spreads

**Found by** an independent tester (a model), after [copy-follows-other-member](copy-follows-other-member.md) was mended.

**How it showed.** One marked row blocked ads' outer joins and `NOT EXISTS` on its table for all members. A carrier's `max` of another member's rows there marked what it wrote next.

**Cause.** A scan with no range of keys has its table's high-water label, and such rows cannot be left out without turning a negation round.

**Fix.** For readers that need consent, the scan that it is tied to leaves out the members who have a marked row there. That is in the same snapshot, and reads nothing while the table has no mark.

**Second fix.** A carrier's copy from such a table, or its `max` or `DISTINCT` there, still marked all that it wrote.
A second query for the member's marked rows would miss one that was deleted in between, and to fail in the server would end the caller's transaction each time. So the statement itself looks, in its own snapshot.
A copy gives each row the mark only if a member whose rows went into it has one. A query of up to eight listed members gets one more hidden column, which says whether they have any.

**Cost.** A copy runs in that form only once a source has a mark. Such a query always has the column, and reads nothing for it until then.

**What still marks all its rows.** `CREATE TABLE AS`, `MERGE`, a write inside `WITH` or a trigger that reads such a table with no range of keys, and what follows a set operation or a read with a fetch size there.

**Test.** `StrangersRowsTest.aMarkedRowUnderAnOuterJoinOrANegationTakesOnlyItsMemberOut`, `aCopyPassesAMarkOnOnlyToItsOwnMembersRows` and `aMarkedRowBearsOnlyOnWhatIsReadOfItsOwnMember`.
