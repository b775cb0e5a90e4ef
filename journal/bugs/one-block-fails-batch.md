# One blocked record failed its whole batch

**Found by** an independent tester (a model).

**How it showed.** One member of 100 had withdrawn, and a Python producer was told `POLICY_VIOLATION` for all 100. None was stored. A record with a `pm` header did the same.

**Cause.** Kafka's protocol gives one outcome for a partition's batch.

**Options.**

| Answer | Verdict |
| --- | --- |
| Store nothing, and name the blocked records | The first fix. It is true, but no client sends the others again by itself, and librdkafka 2.0 is not told which they are. |
| Store the others, and report success | No: a record would be confirmed and not stored. |
| Say that the batch is too large | Taken for Java's client from 4.2, which halves it until each blocked record is alone. Older ones split only by their batch size, for ever, and their `flush` does not wait for the pieces. librdkafka fails it. |
| Store the others, and report failure | Taken for other clients, [unless they may use its numbers again](partial-batch-swallows-the-next.md). A program that sends them again stores them twice, as after a timeout. Each record is named with its own message, so one that sends only the unnamed again sends none. |

A transaction's batch still fails whole, as its client must abort anyway.

**What splitting needed.**

- A blocked record comes once for each halving. `Splits` remembers it by a hash, so it is audited once. The allowed ones are counted each time.
- The client never splits below its estimate of the largest record, which has some 16 bytes to spare. So tiny records stay together, and get the other answer at the third try.
- A broker that has no batch of a producer's takes any sequence number. The next batch in flight would overtake the pieces, so `Sequences` holds it back.
- Brokers know a repeat by its first and last number. If an answer was lost and a member withdrew meanwhile, the pieces would be stored again under a new epoch. So a batch that may be stored in another shape fails whole.

**Open.** Clients other than Java's are told that records failed which are stored. Splitting costs round trips for each blocked record, and its speed was not measured.
An idempotent producer can still store a record twice if a sidecar dies between storing a part of a batch and answering, and the next allows all of it.

**Tests.** `MixedBatchesTest`. What librdkafka is told is expected to fail there.
