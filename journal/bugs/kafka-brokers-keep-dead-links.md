# kafka-brokers-keep-dead-links

**Found by** an independent tester (a model).

**How it shows.** A firewall between the brokers forgets their connections. Sends stall for 30 s, and transactions for 90 s or more, in steps of 30 s. With a reset instead, all is well in 2 s.

**Cause.** `replica.socket.timeout.ms` and the brokers' `request.timeout.ms` were Kafka's 30 s. The later steps are inferred: a transaction needs several such connections, one after another.

**Fix.** Both are 5 s, and a broker's wait for the controller is 10 s.

**Cost.** A peer that takes longer over an answer gets a new connection. A transaction can still wait 5 s for each of several dead ones.

**Test.** `RestartTest` checks the two settings, and failed on them before. The finder's script needs a firewall, and was not run again.
