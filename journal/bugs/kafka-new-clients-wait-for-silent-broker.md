# kafka-new-clients-wait-for-silent-broker

**Found by** an independent tester (a model). Open: no fix was tried.

**How it shows.** With one broker frozen and long since fenced, opening an empty keyed state takes 5 to 14 s. In 2 freezes of 8, a consumer with transactions and state gave no output for 45 s. Counts stayed exact.

**Cause.** The adapter makes short-lived clients as it works. Each picks a bootstrap address at random, and waits out Kafka's `socket.connection.setup.timeout.ms` of 10 s at the silent one.

**A possible fix.** Bootstrap from the brokers last known to be live, or shorten that timeout. A short one can fail handshakes on a busy machine, and there was no time to test that.

**Test.** None. The finder's script judges by the clock.
