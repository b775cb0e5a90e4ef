# A broker that was short of CPU was fenced by its own controller

**Found by** CI, on a saturated machine: `KeyedStateTest` could not create a topic, as "All brokers are currently fenced".

**Cause.** A node's broker and controller share a process, and a session lasts 2 s. After a longer standstill, the controller's check came before the broker's next heartbeat, in three pauses of three.
Nobody could take over from the only broker. Every partition lost its leader, and so did the coordinators of groups and transactions. Kafka's clients retry through all of that, except when they create a topic.

**Fix.** A controller never times out the running broker of its own process. `Brokers.createTopics` also waits while all brokers are fenced, since brokers that pmesh did not start still do this.
Tests and the stand-in that used Kafka's admin client for it now use that call: a late answer made the client ask again, and then fail because the topic existed.

A longer session for a single node was the other choice. A node that is killed must wait for its old session to end before it registers again, so each restart would take that long.

**Test.** `StarvedBrokerTest`. Without the fix, three pauses changed a partition's leader six times.
