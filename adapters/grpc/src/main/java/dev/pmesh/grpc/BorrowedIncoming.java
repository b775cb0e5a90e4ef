package dev.pmesh.grpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.io.Closeables;
import io.grpc.HasByteBuffer;
import io.grpc.KnownLength;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** A long message, read where it lies in the transport's buffers. */
final class BorrowedIncoming extends Incoming {
  private final InputStream lender;
  private final ByteBuffer[] chunks;
  private boolean returned;

  BorrowedIncoming(InputStream lender, int size) throws IOException {
    super(size);
    this.lender = lender;
    // The mark keeps the buffers that are skipped from being released.
    lender.mark(size);
    List<ByteBuffer> all = new ArrayList<>();
    while (lender.available() > 0) {
      ByteBuffer chunk = requireNonNull(((HasByteBuffer) lender).getByteBuffer()).slice();
      all.add(chunk);
      lender.skipNBytes(chunk.remaining());
    }
    this.chunks = all.toArray(ByteBuffer[]::new);
  }

  @Override
  ByteBuffer bytes(int from, int to) {
    return ByteBuffer.wrap(new Range(from, to).readAllBytes());
  }

  @Override
  InputStream stream(int from, int to) {
    return new Range(from, to);
  }

  @Override
  void addTo(CRC32C checksum, int end) {
    int left = end;
    for (ByteBuffer chunk : chunks) {
      int count = Math.min(left, chunk.limit());
      checksum.update(chunk.slice(0, count));
      left -= count;
    }
  }

  @Override
  public void close() {
    returned = true;
    Closeables.closeQuietly(lender);
  }

  private final class Range extends InputStream implements KnownLength {
    private int chunk;
    private int offset;
    private int left;

    Range(int from, int to) {
      this.offset = from;
      this.left = to - from;
    }

    @Override
    public int available() {
      return left;
    }

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int start, int length) {
      if (left == 0) {
        return length == 0 ? 0 : -1;
      }
      // The transport reuses its buffers, so they may hold another call's data by now.
      Preconditions.checkState(!returned, "a message's stream was read after its callback");
      int total = Math.min(length, left);
      for (int done = 0; done < total; ) {
        while (offset >= chunks[chunk].limit()) {
          offset -= chunks[chunk++].limit();
        }
        int count = Math.min(total - done, chunks[chunk].limit() - offset);
        chunks[chunk].get(offset, into, start + done, count);
        offset += count;
        done += count;
      }
      left -= total;
      return total;
    }

    @Override
    public byte[] readAllBytes() {
      byte[] all = new byte[left];
      read(all, 0, all.length);
      return all;
    }
  }
}
