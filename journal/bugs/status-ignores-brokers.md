# `pmesh status` passed with a broker dead

**Found by** an independent tester (a model).

**Cause.** It looked at control nodes and databases only, though the manual has operators wait for it between restarts.

**Fix.** `BrokerCheck` names each broker that is fenced, or missing from a partition's in-sync copies after 10 s.

**Cost.** The command loads Kafka's client, and describes every topic.

**Test.** `WitnessedBrokersTest`.
