# status-passes-with-no-grants

**Found by** an independent tester (a model).

**How it showed.** Wardens were restarted in turn with the roots' old addresses. `pmesh status` exited with 0 after each, also when none could grant and all traffic was refused. So it did with no warden at all.

**Cause.** It took a warden with no policy for one that had only just started, and excused that for ever.

**Fix.** Once the roots have a policy, it fails for each warden that has none, and if no warden can grant.

**Cost.** It fails for a moment after a warden's start.

**Test.** `StatusTextTest.wardensThatNeverReachedTheRootsAreNotHealthy`. `AdminCommandsTest` had pinned a lone root with no warden as healthy, and now expects the failure and its reason. The first push of the fix missed that test.
