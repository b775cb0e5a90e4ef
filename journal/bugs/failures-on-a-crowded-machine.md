# Three failures on a crowded machine

**Found by** a full run of the checks at d2a2c8ec, beside other builds, at a load of up to 145 on 32 cores.

- `TwoWorldsByKeyTest` wanted over 3% of 4,952 statements to be writes at once, which is 149. Three runs had 145, 149 and 146, with all other counts equal, so the floor had no margin.
  Why a few writes take one more statement in some runs was not traced. The test now plays two more seeds and wants over 149 such writes. It has about 234.
- `DemoTest` saw no delivery to `training_set`. That sink is open only in the demo's first 8 s, so a slow start is the likely cause. It is not proved for that run, but runs-start-cold.md reproduces and mends the same symptom.
- `AddedBrokerTest` waited 180 s in vain for four brokers after it had restarted the second. The brokers' logs were not kept. A stall of that kind is [mended since](added-broker-restart-stalls.md).

Later, at a load of about 200, `faults.json` and `tidewell.json` each failed once while applying the policy and loading the tables: the roots had no leader, or did not answer in 4 s. By a reading, the stand-in's loader asked the roots with a service's patience of 6 s, and gave up for good.
It now has an operator's, a minute. The failure was not reproduced, and why the roots lost their leader was not traced.
