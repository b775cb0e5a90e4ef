# `why` failed for a record whose policy version was lost

**Found by** an independent tester (a model). After a restore, `pmesh why` exited 1 with "there is no version 2", although the audit had the record.

**Cause.** The command and the console let `NOT_FOUND` for the version escape.

**Fix.** `Why` shows the record under the current policy's names, and says that the deciding version was lost. It quotes no rule, as the
current one may differ.

**Cost.** None. **Test.** `ReportTest.aRecordWhoseVersionWasLostInARestoreIsStillShown`.
