package dev.pmesh.audit.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A compressed file that reads as the original did: a frame that names the format and the sizes,
 * the offset of each block, and a frame for each with its number and its deflated bytes. A damaged
 * block reads like a bad sector.
 */
final class PackedFile {
  private static final int MAGIC = 0x504d415a; // PMAZ
  private static final int VERSION = 1;
  private static final int FIELDS_BYTES = 20;
  private static final int TABLE_OFFSET = Frames.HEADER_BYTES + FIELDS_BYTES;

  private record Block(PackedFile file, int number) {}

  /** For all files together, as a warden may have thousands. */
  private static final Cache<Block, byte[]> RECENT =
      CacheBuilder.newBuilder().maximumSize(128).build();

  private final Disk.File file;
  private final int blockBytes;
  private final long size;

  /** One whose first frame is damaged reads as empty. */
  PackedFile(Disk.File file) throws IOException {
    this.file = file;
    ByteBuffer fields = Frames.payload(file.readIfSound(0, TABLE_OFFSET));
    if (fields != null && (fields.getInt() != MAGIC || fields.getInt() != VERSION)) {
      throw new IOException(
          "a packed audit file has format "
              + fields.getInt(4)
              + ", and this release reads "
              + VERSION);
    }
    blockBytes = fields == null ? 1 : fields.getInt();
    size = fields == null ? 0 : fields.getLong();
  }

  /** Durable on return. */
  static void write(Disk.File original, Disk.File target, int blockBytes) throws IOException {
    long size = original.size();
    int blocks = (int) ((size + blockBytes - 1) / blockBytes);
    ByteBuffer head = ByteBuffer.allocate(TABLE_OFFSET + Integer.BYTES * (blocks + 1));
    Frames.put(
        head,
        ByteBuffer.allocate(FIELDS_BYTES)
            .putInt(MAGIC)
            .putInt(VERSION)
            .putInt(blockBytes)
            .putLong(size)
            .array());
    target.truncate(0);
    int end = head.capacity();
    for (int number = 0; number < blocks; number++) {
      byte[] payload = deflate(number, original.read((long) number * blockBytes, blockBytes));
      ByteBuffer frame = ByteBuffer.allocate(Frames.HEADER_BYTES + payload.length);
      Frames.put(frame, payload);
      target.write(end, frame.flip());
      head.putInt(end);
      end += frame.capacity();
    }
    target.write(0, head.putInt(end).flip());
    target.sync();
  }

  private static byte[] deflate(int number, ByteBuffer block) throws IOException {
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    payload.write(Ints.toByteArray(number));
    try (OutputStream out = new DeflaterOutputStream(payload)) {
      ByteString.copyFrom(block).writeTo(out);
    }
    return payload.toByteArray();
  }

  /** That of the original. */
  long size() {
    return size;
  }

  ByteBuffer read(long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate((int) Math.max(0, Math.min(length, size - position)));
    while (bytes.hasRemaining()) {
      long at = position + bytes.position();
      int within = (int) (at % blockBytes);
      bytes.put(
          block((int) (at / blockBytes)), within, Math.min(bytes.remaining(), blockBytes - within));
    }
    return bytes.flip();
  }

  private byte[] block(int number) throws IOException {
    Block key = new Block(this, number);
    byte[] block = RECENT.getIfPresent(key);
    if (block == null) {
      block = load(number);
      RECENT.put(key, block);
    }
    return block;
  }

  private byte[] load(int number) throws IOException {
    ByteBuffer bounds = file.read(TABLE_OFFSET + (long) Integer.BYTES * number, Long.BYTES);
    int start = bounds.remaining() == Long.BYTES ? bounds.getInt() : -1;
    int length = start < 0 ? -1 : bounds.getInt() - start;
    ByteBuffer payload =
        length < 0 || length > 2 * blockBytes ? null : Frames.payload(file.read(start, length));
    if (payload == null || payload.getInt() != number) {
      throw new IOException("block " + number + " is damaged");
    }
    try (InputStream in = new InflaterInputStream(ByteString.copyFrom(payload).newInput())) {
      return in.readNBytes(blockBytes);
    }
  }
}
