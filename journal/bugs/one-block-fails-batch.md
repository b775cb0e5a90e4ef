# One blocked record fails its whole batch

**Found by** an independent tester (a model).

**How it showed.** One member of 100 had withdrawn, and a Python producer was told `POLICY_VIOLATION` for all 100. None was stored.

**Cause.** Kafka's protocol gives one outcome for a partition's batch.

**Fixed in part.** Each blocked record is now audited, and the answer names them in `recordErrors`. Java's client then tells the others that they failed only with their batch, so a program can send them again.
Older clients, such as librdkafka 2.0, speak a version that has no such field, and still say `POLICY_VIOLATION` for all.

**Open.** No answer gets the others stored:

| Answer | Why not |
| --- | --- |
| Store the others, and report success | The blocked record is acknowledged and not stored. An idempotent producer's sequence would have a gap too. |
| Store the others, and report failure | A program that sends them again stores them twice. |
| Say that the batch is too large | Java's client splits it, and librdkafka fails it with a false cause. |

The present answer is at least true: nothing of the batch is stored.

**Tests.** `TruthfulBrokerTest.eachBlockedRecordOfABatchIsNamedAndAudited`, and `TruthfulBrokerTest.oneBlockedRecordFailsItsWholeBatch`, which is expected to fail.
