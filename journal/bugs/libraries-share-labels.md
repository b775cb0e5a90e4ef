# libraries-share-labels

Open, rank 3. Its cause was read from the code, and no fix was built.

**How it shows.** A request with a faith schedules a Quartz job, and every later job has that label. A process that uses RabbitMQ gains all that its broker was sent.

**Why it stays.** Jobs share a store, and can [read each other's data](job-data-read-as-public.md) through it. RabbitMQ's messages carry no label, so a reader cannot tell whose it has. A label for each job or message would be a new stored format.

**Test.** `JobsTest.aQuartzJobHasItsOwnZoneWithTheLabelOfThoseWhoSchedule`, for Quartz, is expected to fail.
