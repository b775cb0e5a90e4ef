# A job that was cut off flooded the audit

Found by an independent tester (a model).

**How it showed.** After a tightening, a consumer with `one_label` behind a sidecar made about 3,000 audit events at each retry, several times a second.

**Cause.** Each fetch was screened and its records audited. Then its answer was blocked for the job's own label, and the client asked for the same records again.

**Fix.** That label is checked before the fetch. `StockKafkaClientsTest.aJobThatIsCutOffDoesNotAuditItsRecordsAtEachRetry`.
