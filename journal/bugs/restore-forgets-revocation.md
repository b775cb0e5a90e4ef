# A restore let a revoked admin back in

**Found by** an independent tester (a model). Three running brokers had her in their lists.

**Cause.** Only a warden's file of cells gave revocations back.

**Fix.** So do each control node's own list, the backup, and brokers and keepers. A store's word counts while the roots are suspended, and otherwise only with an authority's signature, since its stolen key could else shut everybody out for good.

**Cost.** A field in the witness's call. Services hand nothing back.

**Test.** `LostCommitsTest`, `IntermediatesTest`.
