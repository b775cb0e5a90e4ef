# K25, K26 (open)

**Found by** the developers, and listed as known. Neither is shown to be impossible, and no fix was built for what is left here.

**K25.** Data that a process holds keeps its label when its source gains a category. A zone's trail has only the reads that raised its label, so a read of a public source
leaves nothing to find it by, and a label that went to another service says nothing of its source. Raising every zone and cache of each process that the flows
reach would be safe, but blocks its public flows until a restart. An exact fix needs the sources, or the policy version, in each label.

**K26.** The roots now learn of a rename [from any use, or from enrolment](rename-then-insert-hides-copies.md). Before either, a renamed table and a table that was never used leave the same evidence. The database
knows, so the fix belongs in its guard, which would have to report renames as they happen. Views, like-named tables and enforcers that live within an audit outage are unchanged.

**Test.** `EarlierCopiesTest.dataThatAServiceHoldsWhenItsSourceGainsACategory` and `CopiesTest.copyOfATableThatWasRenamedAndNotUsedSince`, both expected to fail.
