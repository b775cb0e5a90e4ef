package dev.pmesh.audit.store;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.pmesh.protocol.audit.BatchLimits;
import dev.pmesh.protocol.audit.wire.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A file of frames: one that names the format, then one for each batch, then any zeros. */
final class BatchLog {
  private static final int MAGIC = 0x504d414c; // PMAL
  private static final int VERSION = 1;
  private static final int FIRST_OFFSET = Frames.HEADER_BYTES + 8;
  private static final int MAX_PAYLOAD_BYTES = 2 * BatchLimits.MAX_BYTES;

  /**
   * Zeros written ahead of small appends. A sync that makes the file longer must also commit the
   * file system's journal, which about doubles its time.
   */
  private static final int PADDING_BYTES = 64 << 10;

  private final Disk.File file;
  private int end;
  private int padded;

  BatchLog(Disk.File file) {
    this.file = file;
  }

  /** How much this process has made durable in the file. */
  int written() {
    return end;
  }

  /** Appends and syncs, and only then tells where each batch lies. */
  void append(List<CheckedBatch> batches, ObjIntConsumer<CheckedBatch> placed) throws IOException {
    int size = FIRST_OFFSET;
    for (CheckedBatch checked : batches) {
      size += Frames.HEADER_BYTES + checked.batch().getSerializedSize();
    }
    int padding = end + size > padded && size < PADDING_BYTES / 8 ? PADDING_BYTES : 0;
    ByteBuffer frames = ByteBuffer.allocate(size + padding);
    if (end == 0) {
      Frames.put(frames, ByteBuffer.allocate(8).putInt(MAGIC).putInt(VERSION).array());
    }
    int[] offsets = new int[batches.size()];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = end + frames.position();
      Frames.put(frames, batches.get(i).batch().toByteArray());
    }
    int length = frames.position();
    file.write(end, frames.position(length + padding).flip());
    file.sync();
    padded = Math.max(padded, end + length + padding);
    end += length;
    for (int i = 0; i < offsets.length; i++) {
      placed.accept(batches.get(i), offsets[i]);
    }
  }

  /** After a failed sync the kernel may show bytes that it will never write, so they must go. */
  void dropUnsynced() throws IOException {
    padded = end;
    file.truncate(end);
  }

  /** The batch at an offset, or null if its frame is damaged or cannot be read. */
  @Nullable Batch read(int offset) {
    int length = lengthAt(offset);
    ByteBuffer payload =
        length < 0 ? null : Frames.payload(file.readIfSound(offset, Frames.HEADER_BYTES + length));
    try {
      return payload == null ? null : Batch.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  /**
   * Visits every intact batch. It steps over a damaged frame, and stops at one whose length is
   * impossible, such as a torn tail. Whatever is missed comes back from the other wardens.
   */
  void scan(ObjIntConsumer<Batch> found) throws IOException {
    ByteBuffer format = Frames.payload(file.readIfSound(0, FIRST_OFFSET));
    if (format != null && (format.getInt(0) != MAGIC || format.getInt(4) != VERSION)) {
      throw new IOException(
          "an audit log has format " + format.getInt(4) + ", and this release reads " + VERSION);
    }
    int length;
    for (int at = FIRST_OFFSET; (length = lengthAt(at)) > 0; at += Frames.HEADER_BYTES + length) {
      Batch batch = read(at);
      if (batch != null) {
        found.accept(batch, at);
      }
    }
  }

  private int lengthAt(int offset) {
    ByteBuffer header = file.readIfSound(offset, 4);
    int length = header.remaining() == 4 ? header.getInt() : -1;
    return length > MAX_PAYLOAD_BYTES ? -1 : length;
  }
}
