# free-keys-hide-public-rows

**Found by** an independent tester (a model), in a fix for [free-keys-close-permitted-rows](free-keys-close-permitted-rows.md).

**How it showed.** A request inserted a row into `src` only for a Quaker. A public job copied `src` to `dst`, and a public request added a row there.
Ads' read of the permitted rows had that row or silently lacked it, by the faith.

**Cause.** That fix took a public zone for proof that no secret had decided the free keys' label. But the label comes from the stored labels of the rows that were read, and a secret can decide those.

**Fix.** The shortcut is deleted, with its SQL function. Keeping it for labels that come from the policy alone was not tried.

**Cost.** The needless block is back.

**Test.** `FreeKeysTest.rowThatIsHiddenBecauseASecretRowWasCopiedClosesPermittedRows` failed with the shortcut.
