# A group passed over the first records of an added partition

**Found by** an independent tester (a model).

**How it showed.** With `auto.offset.reset=latest`, an operator added a partition under a running group. Of 100 acknowledged records, 52 were never handled, and nothing was logged. A topic that was created after its consumer lost its first records too.

**Cause.** Every partition with no offset was taken for a new group's.

**Fix.** Before it joins, a member lists its topics' partitions and then asks for their offsets. Only if there is none does the setting apply, and only to the listed partitions (`NewGroup`). All others are read from their first record.

The finder proposed to ask, at assignment, whether the topic has any offset. That misses new topics. It also makes the second of two members that start together read all history, if the first has committed by then.
To have the first member commit every partition's beginning would avoid that, but such a commit can arrive late and move another member's transactions back.

**Cost.** A group that adds an old topic to those it already reads gets all of it, since that looks like a topic made while the group was down. Reset its offsets for that topic first to avoid this.

**Test.** `PositionTest.whatIsAddedAfterAGroupBeganIsReadFromItsFirstRecord`.
