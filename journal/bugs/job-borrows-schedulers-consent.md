# job-borrows-schedulers-consent

**Found by** an independent tester (a model).

**How it showed.** Member 42's request scheduled a Quartz job. Another job then sent the activity of member 7, who had withdrawn, to ads.

**Cause.** The schedulers' label was given to `Enforcer.enter`, where it also says whose the route's data is.

**Fix.** The job enters the route alone, and gains that label afterwards.

**Its price.** None.

**Test.** `JobsTest.aJobsSourceIsNotTheDataOfAMemberWhoScheduledOne`.
