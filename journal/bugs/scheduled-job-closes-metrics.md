# scheduled-job-closes-metrics

**Found by** an independent tester (a model).

**How it showed.** One `@Scheduled` job that read a faith closed all of Actuator's metrics to a scraper.

**Cause.** Spring's class that runs a job counts as the application for threads, so its own timer was taken for one with computed tags.

**Fix.** For meters, only the application's own classes count.

**Test.** `MetersTest.springsOwnTimerOfAScheduledJobHasNoLabel`.
