# kafka-brokers-keep-dead-links

**Found by** an independent tester (a model). Open: no fix was tried.

**How it shows.** A firewall between the brokers forgets their connections. Sends stall for 30 s, and transactions for 90 s or more, in steps of 30 s. With a reset instead, all is well in 2 s.

**Cause.** `replica.socket.timeout.ms` and the brokers' `request.timeout.ms` are Kafka's 30 s. The later steps are inferred: a transaction needs several such connections, one after another.

**A possible fix.** About 5 s for both. There was no time to test that on busy brokers.

**Test.** `OpenBugsTest.aBrokerWaitsLongerForAPeerThanAClientDoesForIt` is expected to fail. It shows only the two settings: the finder's script needs a firewall, and judges by the clock.
