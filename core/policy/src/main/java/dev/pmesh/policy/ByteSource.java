package dev.pmesh.policy;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/** Reads a list of buffers as one. Past their end it throws {@link BufferUnderflowException}. */
final class ByteSource {
  private final Iterator<ByteBuffer> later;
  private ByteBuffer open = ByteBuffer.allocate(0);
  private int inLater;

  ByteSource(List<ByteBuffer> buffers) {
    later = buffers.iterator();
    inLater = buffers.stream().mapToInt(ByteBuffer::remaining).sum();
  }

  int remaining() {
    return open.remaining() + inLater;
  }

  private ByteBuffer some() {
    while (!open.hasRemaining()) {
      if (!later.hasNext()) {
        throw new BufferUnderflowException();
      }
      open = later.next().duplicate();
      inLater -= open.remaining();
    }
    return open;
  }

  byte get() {
    return some().get();
  }

  /** Fills the rest of an array. */
  void get(byte[] bytes, int from) {
    int at = from;
    while (at < bytes.length) {
      int count = Math.min(some().remaining(), bytes.length - at);
      open.get(bytes, at, count);
      at += count;
    }
  }

  int getInt() {
    int value = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      value = (value << Byte.SIZE) | Byte.toUnsignedInt(get());
    }
    return value;
  }

  long getLong() {
    return ((long) getInt() << Integer.SIZE) | Integer.toUnsignedLong(getInt());
  }

  /** As unsigned LEB128. */
  long getNumber() {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = get();
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }
}
