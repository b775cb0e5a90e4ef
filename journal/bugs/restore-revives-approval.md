# A restore brought back an approval that a revocation had dropped

**Found by** an independent tester (a model). The backup was from between the theft and the revocation, and the resume loosened the policy.

**Cause.** Only an admin's revocation dropped approvals, and not one that a warden gave back.

**Fix.** Whatever makes the list grow drops them, in one place. Dropping only the revoked certificate's own was considered, but a control node's key can approve for any owner.

**Cost.** None.

**Test.** `LedgerTest.noVersionRestsOnAnApprovalThatARevocationHasDropped`.
