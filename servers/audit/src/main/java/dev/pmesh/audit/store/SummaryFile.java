package dev.pmesh.audit.store;

import dev.pmesh.protocol.audit.wire.FlowsReply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The sum of a sealed segment's tallies, in one frame. Like the index, it can be made again. */
final class SummaryFile {
  private static final int MAGIC = 0x504d4153; // PMAS
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 16;

  private SummaryFile() {}

  /** It is not synced, since a torn one only fails its checksum. */
  static void write(Disk.File file, long logBytes, FlowsReply sum) throws IOException {
    ByteBuffer payload = ByteBuffer.allocate(HEADER_BYTES + sum.getSerializedSize());
    payload.putInt(MAGIC).putInt(VERSION).putLong(logBytes).put(sum.toByteArray());
    Frames.replace(file, payload.array());
  }

  /** Empty unless the file is a whole summary of this version, for a log of this size. */
  static Optional<FlowsReply> read(Disk.File file, long logBytes) throws IOException {
    ByteBuffer payload = Frames.payload(file.read(0, (int) file.size()));
    return payload != null
            && payload.getInt() == MAGIC
            && payload.getInt() == VERSION
            && payload.getLong() == logBytes
        ? Optional.of(FlowsReply.parseFrom(payload))
        : Optional.empty();
  }
}
