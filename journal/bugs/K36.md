# K36, second-restore-renames-records

**Found by** the developers. An independent tester (a model) showed it after a second restore of one backup.

**How it showed.** Once the roots had given a category's id to another name, `audit export`, `why` and `audit flows` showed old data under that name. A search for the old name found nothing.

**Cause.** Stored labels carry a fingerprint of the names behind their ids. Audit records and flow counts did not.

**Fix.** An enforcer adds one to each record and count, and wardens add up counts by it. Where it does not fit the policy, the ids show as numbers, and `why` says that the version was lost.
Such records and flows match every search by category, as those with ids that a restore set aside do: leaving them out would answer "none" where nobody knows. `policy diff` does not replay them.

**Cost.** Five bytes for each distinct record or labelled flow in a batch. A record with one lost id shows all its ids as numbers. A search by category sends the policy's categories and purposes with each page.

**Test.** `ReportTest.idsThatNowHaveOtherNamesShowAsNumbers`, and `OpenBugsTest.aRecordOfAnEarlierControlPlaneShowsNoOtherCategory`. That had expected the old flows to be left out of a search
for the new name. It now asks that both names find them, as numbers. That form was not run without the fix.

## The second fix

What release 0.1 wrote has only ids, and the names went with the roots. Judging by the time of the first policy would trust clocks, miss a second restore, and hide names that are right.
So a labelled record or flow with no fingerprint always shows numbers, and matches every search by category. That also hides names that are right, of 0.1 and of 0.2.0's decisions on topics, but it gives no wrong one.
`ReportTest.aRecordOfAReleaseThatKeptNoFingerprint` was expected to fail before.
