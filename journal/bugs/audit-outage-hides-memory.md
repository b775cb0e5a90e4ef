# audit-outage-hides-memory

**Found by** an independent tester (a model), in the fix of [K25](K25.md).

**How it showed.** With the wardens down, a source's new category was acknowledged with no restart and no waiver. Once they were back, a service sent its cached copy to a forbidden sink.

**Cause.** Only the audit knows which processes run. An audit that could not be read widened the list of stores, and left that of processes empty.

**Fix.** While two or more wardens, or all, are out of reach, "any service" is open in memory for each source that could be read before. Only `--memory` waives that.
`--unrecorded` does not, since an owner may have given it for an unrelated dead enforcer.

**Cost.** During such an outage the version is in force but not acknowledged, until the wardens are back or the owner waives.

**Test.** `CopiesTest.anyServiceMayHoldTheDataWhileTheAuditIsOutOfReach`.

It was not run without the fix, and the finder's script was not run again.

The waiver has since been deleted, so only bringing the wardens back ends such a wait.
