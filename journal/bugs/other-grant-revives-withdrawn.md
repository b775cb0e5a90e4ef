# An import's grant of one purpose revived an old grant of another

**Found by** an independent tester (a model), in the fix of import-undoes-withdrawal. Her data reached ads, from which she had withdrawn.

**Cause.** That fix made the roots forget grants and refusals apart. A late choice replays its member's later ones, which then could include a grant without the withdrawal that had reversed it.
The mirror image undid a grant.

**Fix.** No choice is applied or replayed while its opposite stands and may be a later one that is forgotten.

**Cost.** None.

**Test.** `BallotsTest.aLateGrantRevivesNoChoiceWhoseSuccessorIsForgotten`.
