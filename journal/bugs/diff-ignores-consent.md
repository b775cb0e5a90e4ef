# diff-ignores-consent

**Found by** the developers. An independent tester (a model) met it in the console, as console-preview-misses-consent.

**How it showed.** For `opt_in` in place of `opt_out`, the diff had no lost flow and the preview said "It would block 0 more". That traffic was blocked right after `apply`.

**Cause.** Reviews and replays judge labels with no members.

**Fix.** `ConsentChanges.shutOut` says whose data a change keeps from a destination. The diff lists that. The replay, which the preview and the shadow share, counts each transfer there with that reason, and says that this is an upper bound.
It names a change to `subjects` as a gap.

**Not taken.** An exact count in the enforcers. Before a policy has `consent`, labels name no members to count by.

**Test.** `ReviewTest.aDiffShowsWhoseDataConsentLetsInOrKeepsOut` and `ReportTest.aReplayShowsWhatConsentMayStopAndSaysWhatItCannotCount`.
