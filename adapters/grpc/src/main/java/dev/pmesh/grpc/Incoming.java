package dev.pmesh.grpc;

import com.google.common.io.ByteStreams;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import io.grpc.Detachable;
import io.grpc.HasByteBuffer;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor.Marshaller;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Received bytes that should be an envelope (see {@link Outgoing}), or a plain peer's bare message.
 * A large one stays in the transport's buffers, so it must be closed.
 */
abstract class Incoming implements AutoCloseable, Supplier<@Nullable Label> {
  static final Marshaller<Incoming> MARSHALLER =
      new Marshaller<>() {
        @Override
        public InputStream stream(Incoming message) {
          throw new UnsupportedOperationException("only received");
        }

        @Override
        public Incoming parse(InputStream stream) {
          try {
            return read(stream);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  private final int size;
  private int payloadStart;
  private boolean hasMessage = true;

  Incoming(int size) {
    this.size = size;
  }

  private static Incoming read(InputStream in) throws IOException {
    if (!Outgoing.knowsLength(in)) {
      return new Copied(in.readAllBytes());
    }
    int size = in.available();
    if (size > Outgoing.COPY_LIMIT
        && in.markSupported()
        && in instanceof HasByteBuffer buffers
        && buffers.byteBufferSupported()
        && in instanceof Detachable detachable) {
      return new BorrowedIncoming(detachable.detach(), size);
    }
    byte[] bytes = new byte[size];
    ByteStreams.readFully(in, bytes);
    return new Copied(bytes);
  }

  /** The bytes in a range, from the position of a buffer that has an array. */
  abstract ByteBuffer bytes(int from, int to);

  /** The bytes in a range, as a stream that knows its length. */
  abstract InputStream stream(int from, int to);

  abstract void addTo(CRC32C checksum, int end);

  /**
   * The label, or null if there is none.
   *
   * @throws LabelFormatException if it is damaged or belongs to another message
   */
  @Override
  public final @Nullable Label get() {
    int end = size - Outgoing.CHECKSUM_BYTES;
    if (end < Outgoing.FIXED_BYTES) {
      return null;
    }
    ByteBuffer fixed = bytes(0, Outgoing.FIXED_BYTES);
    byte format = fixed.get();
    if (format != Outgoing.MESSAGE && format != Outgoing.LABEL_ONLY) {
      return null;
    }
    hasMessage = format == Outgoing.MESSAGE;
    payloadStart = Outgoing.FIXED_BYTES + Short.toUnsignedInt(fixed.getShort());
    CRC32C checksum = new CRC32C();
    addTo(checksum, end);
    if (payloadStart > end || (int) checksum.getValue() != bytes(end, size).getInt()) {
      throw new LabelFormatException("the label's checksum does not match the data");
    }
    ByteBuffer label = bytes(Outgoing.FIXED_BYTES, payloadStart);
    return Label.decode(label.array(), label.arrayOffset() + label.position(), label.remaining());
  }

  /** False for an envelope that only brings a label. Ask after {@link #get}. */
  final boolean hasMessage() {
    return hasMessage;
  }

  /** The message, once it is accepted. Unless the peer is plain, that has read its label. */
  final InputStream message(Link from) {
    return from.plain() ? stream(0, size) : stream(payloadStart, size - Outgoing.CHECKSUM_BYTES);
  }

  @Override
  public void close() {}

  private static final class Copied extends Incoming {
    private final byte[] bytes;

    Copied(byte[] bytes) {
      super(bytes.length);
      this.bytes = bytes;
    }

    @Override
    ByteBuffer bytes(int from, int to) {
      return ByteBuffer.wrap(bytes, from, to - from);
    }

    @Override
    InputStream stream(int from, int to) {
      return new Range(bytes, from, to);
    }

    @Override
    void addTo(CRC32C checksum, int end) {
      checksum.update(bytes, 0, end);
    }
  }

  private static final class Range extends ByteArrayInputStream implements KnownLength {
    Range(byte[] bytes, int from, int to) {
      super(bytes, from, to - from);
    }
  }
}
