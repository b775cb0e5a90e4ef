# one-marked-row-spreads

**Found by** an independent tester (a model), after [copy-follows-other-member](copy-follows-other-member.md) was mended.

**How it showed.** One marked row blocked ads' outer joins and `NOT EXISTS` on its table for all members. A carrier's `max` of another member's rows there marked what it wrote next.

**Cause.** A scan with no range of keys has its table's high-water label, and such rows cannot be left out without turning a negation round.

**Fix.** For readers that need consent, the scan that it is tied to leaves out the members who have a marked row there. That is in the same snapshot, and reads nothing while the table has no mark.

**What is left.** A carrier's copy from such a table, or its `max` or `DISTINCT` there, still marks all that it writes, unless the range of keys has no marked row.
A second query for the member's marked rows would miss one that was deleted in between. To fail in the server would end the caller's transaction each time.

**Test.** `StrangersRowsTest.aMarkedRowUnderAnOuterJoinOrANegationTakesOnlyItsMemberOut`. The rest is in `MembersOpenBugsTest`, expected to fail.
