package dev.pmesh.tidewell.wire;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Payloads of a drawn size: filler that does not compress, then a trailer and its length. With the
 * meaning at the end, a stored payload can be read whatever the mesh has put in front of it.
 */
public final class Payloads {
  private static final byte[] NOISE = new byte[1 << 16];

  static {
    new SplittableRandom(1).nextBytes(NOISE);
  }

  private Payloads() {}

  public static byte[] filler(int size) {
    byte[] payload = new byte[size];
    for (int done = 0; done < size; done += NOISE.length / 2) {
      int from = ThreadLocalRandom.current().nextInt(NOISE.length / 2);
      System.arraycopy(NOISE, from, payload, done, Math.min(size - done, NOISE.length / 2));
    }
    return payload;
  }

  /** A payload that ends with what was written to the buffer, and has the size if that fits. */
  static byte[] withTrailer(ByteBuffer written, int size) {
    int length = written.position();
    byte[] payload = filler(Math.max(size, length + Integer.BYTES));
    ByteBuffer.wrap(payload)
        .position(payload.length - Integer.BYTES - length)
        .put(written.flip())
        .putInt(length);
    return payload;
  }

  static ByteBuffer trailer(byte[] payload) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    int end = payload.length - Integer.BYTES;
    return buffer.position(end - buffer.getInt(end));
  }
}
