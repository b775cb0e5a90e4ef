# kafka-brokers-keep-dead-links

**Found by** an independent tester (a model).

**How it shows.** A firewall between the brokers forgets their connections. Sends stall for 30 s, and transactions for 90 s or more, in steps of 30 s. With a reset instead, all is well in 2 s.

**Cause.** Kafka finds a dead connection only by a request that times out, and a transaction needs several, one after another.

**First fix.** `replica.socket.timeout.ms` and the brokers' `request.timeout.ms` are 5 s, where Kafka has 30, and a broker's wait for the controller is 10 s. That left a step of 5 s for each connection.

**Fix.** The kernel probes each of a broker's idle connections every second, and closes it after four probes with no answer. So all are found at once, and a firewall has no idle one to forget.

Three brokers ran in a network namespace, on a machine whose load was over 100. Three times, a filter dropped the packets of all 34 to 42 connections between them:

| | A send waited, s | Transactions waited in all, s |
| --- | --- | --- |
| Timeouts alone | 5.2, 5.1, 5.3 | 15.6, 26.1, 15.9 |
| With probes | 5.2, 5.3, 5.3 | 5.4, 5.5, 5.6 |

**Cost.** Two small packets a second for each idle connection. A peer that takes over 5 s for an answer gets a new connection. One timeout of 5 s remains, as silence can be told from a pause no sooner.

**Test.** `RestartTest` checks the two settings, and that the kernel probes a broker's connections. The filter needs root, so no test has it.
