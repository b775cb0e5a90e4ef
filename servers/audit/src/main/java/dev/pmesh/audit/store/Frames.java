package dev.pmesh.audit.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Checksummed frames: the payload's length, a CRC32C over that and the payload, the payload. */
final class Frames {
  static final int HEADER_BYTES = 8;

  private Frames() {}

  /** Makes one frame all that a file holds. It is not synced. */
  static void replace(Disk.File file, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    put(frame, payload);
    file.truncate(0);
    file.write(0, frame.flip());
  }

  static void put(ByteBuffer target, byte[] payload) {
    target.putInt(payload.length).putInt(checksum(ByteBuffer.wrap(payload))).put(payload);
  }

  /** The payload of the frame that starts the buffer, or null if it is cut short or damaged. */
  static @Nullable ByteBuffer payload(ByteBuffer frame) {
    if (frame.remaining() < HEADER_BYTES) {
      return null;
    }
    int length = frame.getInt(0);
    if (length < 0 || length > frame.remaining() - HEADER_BYTES) {
      return null;
    }
    ByteBuffer payload = frame.slice(HEADER_BYTES, length);
    return checksum(payload.duplicate()) == frame.getInt(4) ? payload : null;
  }

  /** Covering the length makes a stretch of zeros, which a crash can leave, invalid. */
  private static int checksum(ByteBuffer payload) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(4).putInt(0, payload.remaining()));
    crc.update(payload);
    return (int) crc.getValue();
  }
}
