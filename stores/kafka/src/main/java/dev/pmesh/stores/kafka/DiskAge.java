package dev.pmesh.stores.kafka;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;

/**
 * How new a node's partitions are, given as where its KRaft log ended when it last served. That log
 * grows twice a second, so of several disks the one with the greatest value is not an old one.
 *
 * <p>The KRaft log catches up before the partitions are checked. The value is kept in a file in
 * between, so that a node killed just then does not come back looking new.
 */
final class DiskAge {
  private DiskAge() {}

  /** The disk's value, which every start gives again until it is {@linkplain #release released}. */
  static LogEnd hold(Path logs) throws IOException {
    Path file = file(logs);
    if (Files.exists(file)) {
      ByteBuffer held = ByteBuffer.wrap(Files.readAllBytes(file));
      return new LogEnd(held.getInt(), held.getLong());
    }
    LogEnd end = LogEnd.of(logs.resolve(StatusPort.METADATA));
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + Long.BYTES);
    bytes.putInt(end.epoch()).putLong(end.offset());
    Path draft = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(draft, bytes.array(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Utils.atomicMoveWithFallback(draft, file);
    return end;
  }

  /** Called once no partition depends on this disk being new. */
  static void release(Path logs) throws IOException {
    Files.delete(file(logs));
    Utils.flushDir(logs);
  }

  private static Path file(Path logs) {
    return logs.resolve("unchecked.v1");
  }
}
