package dev.pmesh.grpc;

import com.google.common.primitives.Ints;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** A long message. The checksum comes last, so it goes straight into the transport's buffers. */
final class StreamedOutgoing extends Outgoing {
  private final byte[] head;
  private final AtomicReference<@Nullable InputStream> first;
  private final Supplier<InputStream> again;
  private final BooleanSupplier toPlainPeer;

  StreamedOutgoing(
      byte[] head, InputStream first, Supplier<InputStream> again, BooleanSupplier toPlainPeer) {
    this.head = head;
    this.first = new AtomicReference<>(first);
    this.again = again;
    this.toPlainPeer = toPlainPeer;
  }

  @Override
  InputStream open() {
    InputStream fresh = first.getAndSet(null);
    return new Bytes(fresh != null ? fresh : again.get());
  }

  private final class Bytes extends InputStream implements KnownLength, Drainable {
    private final InputStream message;

    /** Only for readers other than gRPC's transport, which drains. */
    private @Nullable InputStream buffered;

    Bytes(InputStream message) {
      this.message = message;
    }

    @Override
    public int available() throws IOException {
      if (buffered != null) {
        return buffered.available();
      }
      return message.available() + (toPlainPeer.getAsBoolean() ? 0 : head.length + CHECKSUM_BYTES);
    }

    @Override
    public int drainTo(OutputStream out) throws IOException {
      if (buffered != null) {
        return copy(buffered, out);
      }
      buffered = InputStream.nullInputStream();
      if (toPlainPeer.getAsBoolean()) {
        return copy(message, out);
      }
      CheckedOutputStream checked = new CheckedOutputStream(out, new CRC32C());
      checked.write(head);
      int length = copy(message, checked);
      out.write(Ints.toByteArray((int) checked.getChecksum().getValue()));
      return head.length + length + CHECKSUM_BYTES;
    }

    private static int copy(InputStream from, OutputStream to) throws IOException {
      return from instanceof Drainable direct ? direct.drainTo(to) : (int) from.transferTo(to);
    }

    private InputStream buffered() throws IOException {
      if (buffered == null) {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        drainTo(all);
        buffered = new ByteArrayInputStream(all.toByteArray());
      }
      return buffered;
    }

    @Override
    public int read() throws IOException {
      return buffered().read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return buffered().read(into, offset, length);
    }

    @Override
    public void close() throws IOException {
      message.close();
    }
  }
}
