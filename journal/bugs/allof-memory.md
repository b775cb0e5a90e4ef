# A running `allOf` kept every finished job in memory

Found by an independent tester (a model). `outstanding = allOf(outstanding, job)` kept over 100 MB for a million finished jobs.

**Cause.** The new future's mark follows its inputs' marks, and let go of them only when somebody took its outcome.

**Fix.** The mark settles when the `allOf` completes. The finder suggested settling inputs that are done already, which does nothing while one job is always running.

**Cost.** One more dependent on each `allOf`, which `getNumberOfDependents` shows.

**Test.** `SharedFuturesTest.aRunningAllOfLetsGoOfFinishedJobsAndKeepsTheirLabel` counts the marks upstream. Its first form waited for a mark to be
collected, and failed with the fix in place. The likely reason is that a weak table drops a dead entry only when it is next used.
