package dev.pmesh.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.kafka.MetadataLog.Partition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.LeaderChangeMessage;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataLogTest {
  private static final Uuid TOPIC = new Uuid(7, 7);

  @TempDir Path folder;

  @Test
  void theFirstElectionsAloneLeaveALogEmpty() throws IOException {
    append(0, election(0), election(1));
    assertThat(new MetadataLog(folder).end()).isEqualTo(LogEnd.EMPTY);
    append(0, inSync(2, 0, 1), election(3));
    assertThat(new MetadataLog(folder).end()).isEqualTo(new LogEnd(1, 3));
  }

  @Test
  void anElectionThatFollowsExpiredRecordsCounts() throws IOException {
    append(9, election(9));
    assertThat(new MetadataLog(folder).end()).isEqualTo(new LogEnd(1, 9));
  }

  @Test
  void aNodeWasInSyncOnlyWhereALaterRecordSaysSo() throws IOException {
    append(0, inSync(0, 0, 1), election(1), inSync(2, 1, 1), inSync(3, 1, 2), inSync(4, 2, 2));
    assertThat(new MetadataLog(folder).inSyncAfter(0, 1)).containsExactly(new Partition(TOPIC, 1));
  }

  private static MemoryRecords election(long offset) {
    return MemoryRecords.withLeaderChangeMessage(
        offset, 0, 1, ByteBuffer.allocate(256), new LeaderChangeMessage());
  }

  private static MemoryRecords inSync(long offset, int partition, int node) {
    var change = new PartitionChangeRecord().setTopicId(TOPIC).setPartitionId(partition);
    var message = new ApiMessageAndVersion(change.setIsr(List.of(node)), (short) 0);
    var sizes = new ObjectSerializationCache();
    ByteBuffer bytes = ByteBuffer.allocate(MetadataRecordSerde.INSTANCE.recordSize(message, sizes));
    MetadataRecordSerde.INSTANCE.write(message, sizes, new ByteBufferAccessor(bytes));
    return MemoryRecords.withRecords(offset, Compression.NONE, 1, new SimpleRecord(bytes.array()));
  }

  private void append(long start, MemoryRecords... batches) throws IOException {
    try (var segment = FileRecords.open(folder.resolve("%020d.log".formatted(start)).toFile())) {
      for (MemoryRecords batch : batches) {
        segment.append(batch);
      }
    }
  }
}
