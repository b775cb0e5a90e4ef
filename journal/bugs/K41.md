# A consumer of the new group protocol waited for a frozen broker

**Found by.** It was a known limit at 175101c, and what [failover](../broker-failover.md) left of K41 in Kafka.

**How it showed.** With `group.protocol=consumer` it waited for `request.timeout.ms`, 5 s, where others wait under 1 s.

**Cause.** `SilentBrokers` knew only where the classic consumer keeps its network client.

**Fix.** It finds the new one's too.

**Cost.** The same questions to other brokers that the classic consumer asks.

**Test.** `BrokerFailoverTest` has a reader of each protocol, with a request timeout of an hour.
