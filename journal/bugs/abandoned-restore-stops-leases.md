# abandoned-restore-stops-leases

**Found by** an independent tester (a model). By its reading it came with 5f0d004, the fix that has suspended roots announce their directory.

**How it showed.** Roots were started with `--restore` on new volumes, and before anybody resumed, again on the real ones. Wardens that had lived
through it never granted again, and `pmesh status` exited with 0.

**Cause.** A restore takes its revision from the time of day, and the real disks go on from their small one. Holders keep the roster and directory
with the highest revision, so they counted no real root, and heard of no later cell, shadow or roll call.

**Fix.** Wardens pass up the highest revision that they or their enforcers have. Serving roots that are behind it commit a jump past it, with 1,000 to spare,
since a tie with another holder would go unseen. They do not jump while suspended, or if a holder also has a later version: that restore was resumed, and
old roots must not outbid it. `status` now fails if wardens have a policy and none can grant.

**Not taken.** Giving every cold start the time of day does not help real roots that never stopped, or whose clocks are behind.
Suspending would be an outage with nothing lost.

**Cost.** A new field in lease requests, and a new command, which roots of 0.1.0 ignore. If all roots' folders are copied back (K58) and no version is lost
by it, a warden that had seen a later roster used to refuse them by accident. Now it serves, like any other warden.

**Test.** `RestoreTest.wardensThatSawARestoreGrantAgainOnceItIsGivenUp`, `LedgerTest.aLaterDirectoryIsOvertaken...` and `StatusTextTest`.
The simulation has the fault (`RESTORE_ABANDONED`) and the mutant `7-overtake`. The Spin models were run, but not extended by this fault.
`StatusTextTest` fails without its fix; the other tests and the mutant were not run without theirs. The finder's script passes, and so do seeds 1 to 13,000.
