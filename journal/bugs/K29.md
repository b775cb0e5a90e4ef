# Kafka headers other than pm are outside the checksum

**Fixed** by format 3, whose checksum covers the other headers. It costs one byte a record. Formats 1 and 2 are still read.
Earlier consumers read it as damaged and stop, so they must be gone before the first new producer sends.

The seal is now made by the serializer inside Kafka's client. That runs after a tracing agent has added its header, which answers the last objection below.

**Test.** `UnlabelledRecordTest.aHeaderThatIsAddedToASealedRecordStopsItsPartition`, which was the expected failure, and `FormatsTest`, whose sample was computed apart from the code.

## Before that

**Found by.** It was a known limit at 175101c.

**How it shows.** A writer that is no adapter, and that the brokers let in, adds a header to a sealed record. Consumers deliver it under the record's label.

**Cause.** The seal covers the topic, the key and the value.

**Fix.** None is possible without a new format. In formats 1 and 2, `pm` does not depend on the other headers. So a record whose sender gave it a header, and one to which that header was added later,
are the same bytes. A reader that opens the first, as it must, opens the second. Only something that writers add can tell them apart. Two such designs were worked through, not built, and each stops partitions of sound records during an upgrade:

- A new format of `pm`. Released consumers check every byte of it, so they would read each new record as damaged. It needs one release that only reads it.
- A second header with a checksum of the others. Released consumers hand it to the application and copy it into retries, whose other headers change. New consumers would read those as damaged.

Either would also stop at a tracing header that an agent adds inside Kafka's client, after the seal.

**Test.** `OpenBugsTest.aHeaderThatIsAddedToASealedRecordGoesUnnoticed` is expected to fail. So is `aSendersOwnHeaderLeavesNoTraceInTheSeal`, which shows the equal bytes.
