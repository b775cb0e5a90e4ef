package dev.pmesh.stores.kafka;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.metadata.MetadataRecordSerde;

/** Reads a node's KRaft log for what the newest metadata no longer shows. */
record MetadataLog(Path folder) {
  record Partition(Uuid topic, int number) {}

  /** A log that holds only its cluster's first elections is as good as empty. */
  LogEnd end() throws IOException {
    LogEnd end = LogEnd.of(folder);
    AtomicLong next = new AtomicLong();
    readWhile(
        batch ->
            batch.isControlBatch() && next.compareAndSet(batch.baseOffset(), batch.nextOffset()));
    return next.get() > end.offset() ? LogEnd.EMPTY : end;
  }

  /**
   * The partitions in which a node has been in sync after an offset, as far as the log goes back.
   */
  Set<Partition> inSyncAfter(long offset, int node) throws IOException {
    Set<Partition> found = new HashSet<>();
    readWhile(
        batch -> {
          if (!batch.isControlBatch() && batch.baseOffset() > offset) {
            batch.forEach(record -> noteIfInSync(record, node, found));
          }
          return true;
        });
    return found;
  }

  private static void noteIfInSync(Record record, int node, Set<Partition> found) {
    var bytes = new ByteBufferAccessor(record.value());
    ApiMessage message = MetadataRecordSerde.INSTANCE.read(bytes, record.valueSize()).message();
    if (message instanceof PartitionRecord made && made.isr().contains(node)) {
      found.add(new Partition(made.topicId(), made.partitionId()));
    } else if (message instanceof PartitionChangeRecord change
        && change.isr() != null
        && change.isr().contains(node)) {
      found.add(new Partition(change.topicId(), change.partitionId()));
    }
  }

  private void readWhile(Predicate<RecordBatch> reader) throws IOException {
    for (Path segment : LogEnd.segments(folder)) {
      try (FileRecords records = FileRecords.open(segment.toFile(), false)) {
        for (RecordBatch batch : records.batches()) {
          if (!reader.test(batch)) {
            return;
          }
        }
      } catch (CorruptRecordException | NoSuchFileException tornOrExpired) {
        return;
      }
    }
  }
}
