package dev.pmesh.sidecar.kafka;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Makes batches that stand for others, with their producer, sequence and offsets. */
final class Batches {
  private Batches() {}

  /** A builder, which grows beyond the size that it is given. */
  static MemoryRecordsBuilder like(
      RecordBatch batch, int bytes, Compression compression, int firstSequence) {
    return new MemoryRecordsBuilder(
        ByteBuffer.allocate(bytes),
        RecordBatch.MAGIC_VALUE_V2,
        compression,
        batch.timestampType(),
        batch.baseOffset(),
        batch.maxTimestamp(),
        batch.producerId(),
        batch.producerEpoch(),
        firstSequence,
        batch.isTransactional(),
        false,
        batch.partitionLeaderEpoch(),
        Integer.MAX_VALUE);
  }

  /**
   * Some records of a batch, as compaction leaves them: a consumer goes on after the last offset.
   */
  static ByteBuffer thinned(
      RecordBatch batch, List<ConsumerRecord<byte[], byte[]>> kept, long lastOffset) {
    if (kept.isEmpty()) {
      ByteBuffer empty = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
      DefaultRecordBatch.writeEmptyHeader(
          empty,
          RecordBatch.MAGIC_VALUE_V2,
          batch.producerId(),
          batch.producerEpoch(),
          batch.baseSequence(),
          batch.baseOffset(),
          lastOffset,
          batch.partitionLeaderEpoch(),
          batch.timestampType(),
          RecordBatch.NO_TIMESTAMP,
          batch.isTransactional(),
          false);
      return empty.flip();
    }
    MemoryRecordsBuilder builder =
        like(batch, batch.sizeInBytes(), Compression.NONE, batch.baseSequence());
    for (ConsumerRecord<byte[], byte[]> record : kept) {
      builder.appendWithOffset(
          record.offset(),
          record.timestamp(),
          record.key(),
          record.value(),
          record.headers().toArray());
    }
    builder.overrideLastOffset(lastOffset);
    return builder.build().buffer();
  }
}
