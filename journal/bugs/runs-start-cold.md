# A run could end before its services had served a request

**Found by** a full run of the checks on a crowded machine. In `PrivacyAnswersTest`, no `affinity` was delivered anywhere in 6 s, and the run named no problem. Its logs were not kept.

**Cause.** The clock started once the services listened. They had yet to load the code of a request and to connect to each other and to the stores. With few cores that takes longer than the run and its 5 s deadlines.
Late requests are a measure, not a problem, so the run passed with nothing to judge.

**Wrong guesses.** A consumer that joins late, or a drain that ends early. `affinity` had not even reached the topic.

**Fix.** On one machine, the generator first sends up to 64 of the schedule's first requests, 8 at a time, each until it is served with no failed step. Then the warm-up starts. The checker judges them as it does the warm-up.
After 60 s the run starts anyway, and says so among its failures. No test changed.

The test's workload, one run each, with that limit at 120 s, at a load of 120 to 190, with all the run's processes held to shared cores from the generator's start:

| Cores | Before: deliveries to `match_suggestions`, to `training_set`, and of `affinity` to `analytics_log` | After |
|---|---|---|
| 1 | 0, 0, 0 | 85, 19, 6 |
| 2 | 0, 0, 0 | 110, 20, 7 |

The failed check was a milder case, with some declassifications but no event after one. That exact case was not reproduced.

**Not chosen.** A longer warm-up goes by the clock too: see store-faults-start-cold.md. The rehearsal of a restarted instance reaches neither Kafka nor the audit.

**Left.** Runs on several machines start at an agreed time, and rely on their warm-up. Starved runs still complete few of their measured requests: 0 and 10 of 259 above.

**Cost.** Up to 60 s a run. The limit was first 120 s, but at a load of over 200 three large workloads then started 2 to 3.5 minutes later than in the full run.
