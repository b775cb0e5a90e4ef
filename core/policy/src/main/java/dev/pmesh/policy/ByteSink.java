package dev.pmesh.policy;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Gathers bytes as a list of buffers, which may share arrays that never change. */
final class ByteSink {
  private static final int BUFFER_BYTES = 32 << 10;

  private final List<ByteBuffer> full = new ArrayList<>();
  private ByteBuffer open = ByteBuffer.allocate(256);

  private ByteBuffer room(int bytes) {
    if (open.remaining() < bytes) {
      flush();
      open = ByteBuffer.allocate(Math.max(bytes, BUFFER_BYTES));
    }
    return open;
  }

  private void flush() {
    if (open.position() > 0) {
      full.add(open.slice(0, open.position()));
      open = open.slice();
    }
  }

  void putByte(int value) {
    room(1).put((byte) value);
  }

  void putInt(int value) {
    room(Integer.BYTES).putInt(value);
  }

  void putLong(long value) {
    room(Long.BYTES).putLong(value);
  }

  /** As unsigned LEB128. */
  void putNumber(long number) {
    long rest = number;
    for (; (rest >>> 7) != 0; rest >>>= 7) {
      putByte((int) (rest | 0x80));
    }
    putByte((int) rest);
  }

  /** A long array is shared, so nobody may write to it again. */
  void put(byte[] bytes) {
    if (bytes.length <= 512) {
      room(bytes.length).put(bytes);
    } else {
      flush();
      full.add(ByteBuffer.wrap(bytes));
    }
  }

  List<ByteBuffer> buffers() {
    flush();
    return full;
  }

  byte[] toByteArray() {
    var all = new ByteArrayOutputStream();
    buffers().forEach(some -> all.write(some.array(), some.arrayOffset(), some.remaining()));
    return all.toByteArray();
  }
}
