# flows-claim-no-gap

**Found by** an independent tester (a model).

**How it showed.** After faiths had leaked through a replication role and through a sidecar's files, `audit flows religion` ended "with no gap".

**Cause.** That spoke of the enforcers' reports, and read as an answer about the data.

**Fix.** It says that the counts are complete. `UNKNOWN:` lines then name the sinks that got the data and the stores that hold it, also those that only a source tells of. The console shows the same.

**Test.** `ReportTest`, `PrivacyStoryTest`.
