# late-reporter-stays-a-gap

**Found by** the developers, by reading.

**How it showed.** An enforcer that started while the audit was down counted as one that "never reported" for good, even after it had reported and stopped in order. Later growth of a source then needed a waiver.

**Cause.** It signed in under the incarnation of its records, and its counts have another. The only test of the match made up both.

**Fix.** It signs in under that of its counts.

**Cost.** None. Keys that were stored before stay gaps.

**Test.** `EarlierCopiesTest.anEnforcerThatReportsAfterItHasSignedInIsNoGap`, seen to fail without the fix.
