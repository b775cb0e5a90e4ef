package dev.pmesh.stores.witness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The file on a store's disk that goes back in time with the data beside it.
 *
 * @param value rises each second, here before it does at the roots
 * @param confirmed what the roots last said that they have
 * @param lineage their control plane
 * @param restored their last restore then
 * @param missed the beats since then for which the node has run with no answer
 */
record Count(long value, long confirmed, long lineage, long restored, int missed) {
  static final Count NONE = new Count(0, 0, 0, 0, 0);

  private static final int FORMAT = 1;
  private static final int BYTES = 44;

  /** Gives {@link #NONE} for a file that is missing, damaged or another disk's. */
  static Count read(Path file, String disk) throws IOException {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      return NONE;
    }
    if (bytes.remaining() != BYTES || bytes.getInt() != FORMAT) {
      return NONE;
    }
    Count count =
        new Count(
            bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getInt());
    return Arrays.equals(bytes.array(), count.encode(disk)) ? count : NONE;
  }

  Count withMissed(int beats) {
    return new Count(value, confirmed, lineage, restored, beats);
  }

  /** Durable on return. It is written over the old one, as a disk tears no single sector. */
  void write(Path file, String disk) throws IOException {
    boolean fresh = !Files.exists(file);
    Files.write(file, encode(disk), CREATE, WRITE, DSYNC);
    if (fresh) {
      try (FileChannel folder = FileChannel.open(file.resolveSibling("."))) {
        folder.force(true);
      }
    }
  }

  private byte[] encode(String disk) {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putInt(FORMAT);
    bytes.putLong(value).putLong(confirmed).putLong(lineage).putLong(restored).putInt(missed);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, bytes.position());
    checksum.update(disk.getBytes(UTF_8));
    return bytes.putInt((int) checksum.getValue()).array();
  }
}
