# approval-names-one-purpose

**Found by** an independent tester (a model).

**How it showed.** An owner agreed that "religion may now go to product", and had opened it to ads too.

**Cause.** `Approvals` looked for one purpose to decide that an owner is needed, and printed that as the reason. It also dropped reasons past 20 with no mark.

**Fix.** A reason names every topmost purpose, for categories and combinations. The list has 200, and then says how many more there are. It costs nothing.

**Tests.** `ApprovalsTest.anOwnerIsToldOfEveryPurposeThatOpens` and `aListOfReasonsThatIsCutSaysSo`.
