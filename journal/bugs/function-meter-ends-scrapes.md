# function-meter-ends-scrapes

**Found by** an independent tester (a model), who read the code and wrote the case as a test.

**How it showed.** A function counter gave the size of a list. After one request had put a faith in that list, every scrape of the management port got 500.

**Cause.** Only a gauge's function ran apart from its reader. Any other raised the scrape's zone, and a scrape that is not public is withheld whole.

**Fix.** Micrometer's function counters and timers, and Prometheus's callbacks, run apart too, so only their own meter is left out. A collector that the application writes still fails the scrape.

**Tests.** `MonitoringTest.aScrapeLeavesOutWhatIsLabelledAndTellsOfALostLease`, which failed without it.
