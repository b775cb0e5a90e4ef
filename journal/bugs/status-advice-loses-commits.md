# The advice of `status` made three copies lose confirmed commits

Found by an independent tester (a model).

**How it showed.** With both standbys stalled, `status` advised taking them out of `synchronous_standby_names`. After that `ALTER SYSTEM`, `status` and `doctor` passed. A later failover lost a confirmed insert, and served a row's old value as public.

**Cause.** The advice was meant for a single standby. The checks skipped a primary with an empty list, and the keeper undid the change only at a start.

**Fix.** The keeper gives the list on the server's command line, which outranks `ALTER SYSTEM` and every file. A keeper that watched the setting would have left a moment in which commits wait for nobody.
Three copies get other advice. Both commands fail on a primary with another list, which a keeper of an earlier release may still run.

**Cost.** An operator can no longer make a kept primary commit alone.

**Not changed.** `synchronous_commit` can still be lowered, as any session can do that for itself. `doctor` fails if the server's is.

**Tests.** `FailoverTest.alterSystemDoesNotChangeWhomACommitWaitsFor`, `StandbyCheckTest.aKeptPrimaryMustWaitForItsStandbys` and `UnfitStandbysTest.nobodyIsToldToDropStalledStandbys`.
`DatabaseCommandsTest` had made writes hang by that same `ALTER SYSTEM`. It now stops the primary's senders.
