# K36, second-restore-renames-records (open for flows and searches)

**Found by** the developers. An independent tester (a model) showed it after a second restore of one backup.

**How it showed.** Once the roots had given a category's id to another name, `audit export` and `why` showed old records under that name.

**Cause.** Stored labels carry a fingerprint of the names behind their ids. Audit records did not.

**Fix.** An enforcer adds one to each record. Where it does not fit the policy, the ids show as numbers, and `why` says that the version was lost.

**Not taken.** Judging by the time of the first policy needs no new field. But it trusts clocks, misses a second restore, and hides names that are right.

**Still open.** Flow counts are added up by label on the wardens, across enforcers and in the sums beside their files, so they need the fingerprint in each key.
Searches by category match ids. Neither was attempted. Records of earlier releases have no fingerprint.

**Cost.** Five bytes for each distinct record in a batch. A record with one lost id shows all its ids as numbers.

**Test.** `ReportTest.idsThatNowHaveOtherNamesShowAsNumbers`, and `OpenBugsTest.aRecordOfAnEarlierControlPlaneShowsNoOtherCategory`. Its record was expected to fail
before, and its flows still are.
