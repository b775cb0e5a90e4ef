# A broker that had caught up still counted as a lost disk

**Found by** an independent tester (a model), who judged that `BrokerRecoveryTest.awaitInSync` had been made easier with [K5](K5.md): it also waited for the `new-disk` marks to go.

**How it showed.** It was not met by chance. A node took its mark away up to 50 ms after Kafka showed it in sync. A crash just then, with one more disk lost, held all brokers for an operator although no record was at risk.

**Cause.** Only the running process knew that it had been in sync. After a crash of all nodes the newest metadata no longer says so.

**Fix.** The mark notes the metadata's offset at which the broker starts. The next start reads the KRaft log from there, and takes the mark away if each of the node's copies has been in sync since.

**Cost.** A marked node reads its KRaft log once at a start. If that part of the log has expired, the mark stays until the node has caught up again.

**Test.** `awaitInSync` again waits for Kafka alone. `anEmptyDiskDoesNotLeadAfterAllHaveCrashed` puts the mark back before its last start, to force the moment. `MetadataLogTest`.
