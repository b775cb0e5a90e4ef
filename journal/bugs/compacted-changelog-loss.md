# A compacted changelog that had lost records opened in silence

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** With `cleanup.policy=compact,delete` and the first record deleted, an acknowledged key had no value.

**Cause.** Any raised start was accepted if the policy called the topic compacted.

**Fix.** It is accepted only where the topic's own policy is `compact` alone, under which Kafka refuses deletions. Refusing every
raised start was rejected, since it was not shown that compaction never moves it. An operator who allows deletion, deletes and
then forbids it again is not noticed.

**Cost.** None.

**Test.** `KeyedStateTest.aCompactedChangelogThatWasAlsoCutShortDoesNotOpen`.
