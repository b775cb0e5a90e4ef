# K25

**Found by** the developers, and listed as known.

**How it showed.** A job read a public source, the source gained `religion`, and `apply` returned. The job then sent the data on as public. So could a cache, for days.

**Cause.** The roots held back the acknowledgement for copies in tables and topics, and only printed a note about those in memory.

**First fix.** A process is a copy like any other. After the fence, the roots withhold the acknowledgement while a service that the data may have reached has a process that
held an older version. Each report now says which version its enforcer began with. An old process can refill a restarted one, so a new process
counts too if it began before the end of such a process in a service that sends to it. A silent enforcer may be frozen, and counts until its gap is waived.
The version is in force meanwhile. The category's owner can waive it with `--memory`, which the audit records.

This goes by processes, so it covers fields and plain maps as well as the caches that the agent knows.

**Not taken.** Raising old zones and cache entries in the enforcer. Labels name no sources, so it would have to raise all old data in every service downstream. That would
block their public flows, and give the category for good to unrelated rows that they write. It would also miss a message that was on its way at the change.

**Cost.** Giving a category to a source that running services have read now takes a restart or a waiver, and a second `apply` after a restart. Services that call each other
must stop together, so a large fleet will mostly need the owner's waiver. The data then keeps its old label, as in a waived table. The order of a stop and a start is judged by
two machines' clocks. A file that a process wrote for itself outlives it (K18).

**What it left.** After `--memory`, held data kept its old label.
See also [audit-outage-hides-memory](audit-outage-hides-memory.md) and [reopened-enforcer-hides-memory](reopened-enforcer-hides-memory.md).

**Test.** `EarlierCopiesTest.dataThatAServiceHoldsWhenItsSourceGainsACategory` asked that the old job's label rise after the acknowledgement. It now asks that there be none while
that job runs, and that there be one after a restart. Also `CopiesTest.processesThatMayHoldTheDataAreOpenUntilTheyHaveStopped`, `anOldProcessMayPassTheDataToOneThatHasRestarted` and
`PrivacyStoryTest`. Five older cases had applied such a change past running services, and now waive first.

The two tests in `CopiesTest` were seen to fail with the fix switched off. The two on real clusters were not run without it.

## The second fix

Owners had to waive memory in any large fleet, so the first fix left the leak in practice. What "Not taken" describes is now the rule, [limited to the services that the data reaches](../process-label.md), and the waiver is gone.

**Cost.** Until their restart, those processes are blocked wherever the category is, and what they store keeps it.

**Test.** In `EarlierCopiesTest`: `dataThatAServiceHoldsGainsTheCategoryUntilItsProcessRestarts` and `aNewEnforcerInTheSameProcessIsNoRestart`, both seen to fail while zones ignored the process's label,
and `aProcessThatGetsTheDataDuringTheChangeIsLabelledByApplyingAgain`. They replace the tests above, which asked for a withheld acknowledgement and for an order of restarts.

`copyMadeBeforeTheFenceEndsHoldsBackEveryAcknowledgementUntilItIsSettled` then failed once. Its send raced with the new version: if that came first, the copy had the category, and the acknowledgement was right.
That run's flows were not kept, so this is inferred. The test now makes one copy of each kind, and only the unlabelled one holds the version back.
