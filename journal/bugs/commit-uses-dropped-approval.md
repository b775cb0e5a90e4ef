# A loosening was committed on a revoked certificate's approval

**Found by** an independent tester (a model). The revocation returned while `apply` looked for earlier copies.

**Cause.** Approvals were read seconds before the commit.

**Fix.** A version names its change's digest, and the ledger requires its approvals and waivers as it commits. Batches of choices name their callers' certificates likewise.

**Cost.** None.

**Test.** `LedgerTest.noVersionRestsOnAnApprovalThatARevocationHasDropped`.
