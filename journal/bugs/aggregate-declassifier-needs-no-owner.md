# aggregate-declassifier-needs-no-owner

**Found by** an independent tester (a model).

**How it showed.** An admin alone let ads use a declassifier that makes aggregates, or added one under the name of a table of aggregates.

**Cause.** A declassifier needed only the owners of what it removes, and `subjects` knew it by a bare name.

**Fix.** Every owner approves when a declassifier under `subjects` is added or widened. A name that stands for both it and a table is [rejected](namesake-clears-members.md).

**Cost.** More approvals for such changes.

**Test.** `ConsentTest.everyOwnerApprovesMoreUseOfADeclassifierThatMakesAggregates` and `NamesakesTest`.
