# Kafka's open limits: K5, K29, K41, K47 and K70

All were known at 175101c. No code was tried for K5, K29, K47 or K70.

| Bug | What stays | Why | Expected to fail |
| --- | --- | --- | --- |
| K5 | A record is acknowledged on two disks while a third is away. Losing both loses it, with no error. | Requiring three copies would stop writes whenever one broker is down. | `BrokerRecoveryTest.twoLostDisksLoseWhatTheThirdHadMissed` |
| K29 | Headers other than `pm` are outside the checksum. | It takes a new format, which released consumers would read as damaged. Only a writer that brokers let in can add one. | `OpenBugsTest.aHeaderThatIsAddedToASealedRecordGoesUnnoticed` |
| K41 | [Failover](../broker-failover.md) now takes under a second, but a consumer with `group.protocol=consumer` waits 5 s for a frozen broker. | `SilentBrokers` fits only Kafka's classic consumer. | None. It is a delay, and any refresh of metadata ends it, so a test would not fail every time. |
| K47 | A false fencing is told from a rival by the words of Kafka's error. | The client tells its epoch nowhere else. | `FencingTest.aFencingCanBeCheckedOnlyInTheWordsOfThisKafka` |
| K70 | A transaction of over 32 MB cannot commit once its label rose. It fails with an error that names the cure. | Its copies would have to be read back from the brokers, or kept on a disk. | `OpenBugsTest.aLargeTransactionCannotCommitOnceItsLabelHasRisen` |
