package dev.pmesh.grpc;

import com.google.common.base.Preconditions;
import dev.pmesh.policy.Label;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor.Marshaller;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/**
 * A message in its envelope, on its way out. Between enforcers that is a format byte, the label's
 * length in two bytes, the label, the message, and a CRC-32C of all these. A plain peer gets the
 * bare message.
 *
 * <p>A client learns whether its peer is plain when the call gets a connection, which can be after
 * gRPC has taken the message. So that is asked only when the transport wants the bytes.
 */
abstract class Outgoing {
  /** Neither format byte can start a protobuf message, so a bare one reads as unlabelled. */
  static final byte MESSAGE = 0x01;

  /** No message: the sender's label rose before it ended its side of a stream. */
  static final byte LABEL_ONLY = 0x02;

  static final int FIXED_BYTES = 3;
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** Up to here, a message in one array is cheaper than one in the transport's buffers. */
  static final int COPY_LIMIT = 8 * 1024;

  private static final int MAX_LABEL_BYTES = 0xFFFF;

  static final Marshaller<Outgoing> MARSHALLER =
      new Marshaller<>() {
        @Override
        public InputStream stream(Outgoing message) {
          return message.open();
        }

        @Override
        public Outgoing parse(InputStream stream) {
          throw new UnsupportedOperationException("only sent");
        }
      };

  /** The bytes for one attempt. */
  abstract InputStream open();

  /**
   * A message's bytes, as a stream that knows its length. Call this before reading the zone's
   * label, since a marshaller may read labelled data.
   */
  static <T> InputStream payload(Marshaller<T> marshaller, T message) {
    InputStream stream = marshaller.stream(message);
    if (knowsLength(stream)) {
      return stream;
    }
    try (stream) {
      return new Buffered(stream.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Wraps what {@link #payload} gave. A long message is marshalled again for a later attempt. */
  static <T> Outgoing of(
      Label label,
      InputStream payload,
      Marshaller<T> marshaller,
      T message,
      BooleanSupplier toPlainPeer) {
    try {
      int length = payload.available();
      if (length > COPY_LIMIT && !(payload instanceof Buffered)) {
        return new StreamedOutgoing(
            head(MESSAGE, label, 0), payload, () -> marshaller.stream(message), toPlainPeer);
      }
      try (payload) {
        byte[] envelope = head(MESSAGE, label, length + CHECKSUM_BYTES);
        int start = envelope.length - CHECKSUM_BYTES - length;
        Preconditions.checkState(
            payload.readNBytes(envelope, start, length) == length && payload.read() < 0,
            "a message is not as long as its stream said");
        return new Whole(envelope, length, toPlainPeer);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Outgoing labelOnly(Label label) {
    return new Whole(head(LABEL_ONLY, label, CHECKSUM_BYTES), 0, () -> false);
  }

  static boolean knowsLength(InputStream stream) {
    return stream instanceof KnownLength || stream instanceof ByteArrayInputStream;
  }

  private static byte[] head(byte format, Label label, int room) {
    byte[] bytes = label.encode();
    Preconditions.checkArgument(bytes.length <= MAX_LABEL_BYTES, "the label is over 64 KB long");
    return ByteBuffer.allocate(FIXED_BYTES + bytes.length + room)
        .put(format)
        .putShort((short) bytes.length)
        .put(bytes)
        .array();
  }

  /** What a stream of unknown length held. Its marshaller may not be able to give it again. */
  private static final class Buffered extends ByteArrayInputStream {
    Buffered(byte[] bytes) {
      super(bytes);
    }
  }

  /** An envelope in one array, which takes one checksum call and one write. */
  private static final class Whole extends Outgoing {
    private final byte[] bytes;
    private final int payloadStart;
    private final BooleanSupplier toPlainPeer;

    Whole(byte[] envelope, int payloadLength, BooleanSupplier toPlainPeer) {
      this.bytes = envelope;
      this.payloadStart = envelope.length - CHECKSUM_BYTES - payloadLength;
      this.toPlainPeer = toPlainPeer;
      CRC32C crc = new CRC32C();
      crc.update(bytes, 0, bytes.length - CHECKSUM_BYTES);
      ByteBuffer.wrap(bytes).putInt(bytes.length - CHECKSUM_BYTES, (int) crc.getValue());
    }

    @Override
    InputStream open() {
      return new Bytes();
    }

    private final class Bytes extends InputStream implements KnownLength, Drainable {
      private int done;

      private int position() {
        return toPlainPeer.getAsBoolean() ? payloadStart + done : done;
      }

      @Override
      public int available() {
        return bytes.length - (toPlainPeer.getAsBoolean() ? CHECKSUM_BYTES : 0) - position();
      }

      @Override
      public int drainTo(OutputStream out) throws IOException {
        int count = available();
        out.write(bytes, position(), count);
        done += count;
        return count;
      }

      @Override
      public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) {
        int count = Math.min(length, available());
        System.arraycopy(bytes, position(), into, offset, count);
        done += count;
        return count == 0 && length > 0 ? -1 : count;
      }
    }
  }
}
