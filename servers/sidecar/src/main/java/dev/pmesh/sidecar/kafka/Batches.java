package dev.pmesh.sidecar.kafka;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Makes batches that stand for others, with their producer, sequence and offsets. */
final class Batches {
  /** The most that {@link #thin} writes besides records: a batch's head, and a marker. */
  static final int OVERHEAD_BYTES = 140;

  /** An id that no producer has. */
  private static final long NOBODY = Long.MAX_VALUE;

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

  /** A batch in pieces of equal counts, each packed if it is over a size. */
  static List<MemoryRecords> split(RecordBatch batch, int parts, int bytes) {
    List<Record> records = ImmutableList.copyOf(batch);
    List<MemoryRecords> pieces = new ArrayList<>();
    for (List<Record> some :
        Lists.partition(records, IntMath.divide(records.size(), parts, RoundingMode.UP))) {
      MemoryRecordsBuilder piece =
          like(
              batch,
              bytes,
              Compression.of(batch.compressionType()).build(),
              some.get(0).sequence());
      some.forEach(
          each -> piece.append(each.timestamp(), each.key(), each.value(), each.headers()));
      pieces.add(packedIfOver(bytes, piece.build()));
    }
    return pieces;
  }

  /** Brokers count packed bytes, and a batch's labels mostly repeat each other. */
  static MemoryRecords packedIfOver(int bytes, MemoryRecords one) {
    RecordBatch batch = one.firstBatch();
    if (one.sizeInBytes() <= bytes || batch.isCompressed()) {
      return one;
    }
    MemoryRecordsBuilder packed =
        like(batch, bytes, Compression.gzip().build(), batch.baseSequence());
    batch.forEach(packed::append);
    return packed.build();
  }

  /**
   * Writes some records of a batch, after which a consumer goes on past the last offset. A gap at
   * the end gets a transaction's marker: all clients pass over those, and not over an empty batch.
   */
  static void thin(
      RecordBatch batch,
      List<ConsumerRecord<byte[], byte[]>> kept,
      long lastOffset,
      ByteBufferOutputStream out) {
    if (!kept.isEmpty()) {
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
      out.write(builder.build().buffer());
    }
    if (kept.isEmpty() || kept.get(kept.size() - 1).offset() < lastOffset) {
      var marker = new EndTransactionMarker(ControlRecordType.COMMIT, 0);
      out.write(
          MemoryRecords.withEndTransactionMarker(
                  lastOffset, 0, batch.partitionLeaderEpoch(), NOBODY, (short) 0, marker)
              .buffer());
    }
  }
}
