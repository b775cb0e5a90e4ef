package dev.pmesh.control.raft;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.util.AtomicFileOutputStream;

/** A snapshot or backup: a magic line, a CRC-32C of the rest, and a {@link RootState}. */
public final class StateFile {
  private static final ByteString MAGIC = ByteString.copyFromUtf8("pmesh-roots 1\n");
  private static final int BODY = MAGIC.size() + Integer.BYTES;

  private static final int LONGEST_LINE = 32;
  private static final int BUFFER_BYTES = 64 << 10;

  private static final Pattern ANY_FORMAT = Pattern.compile("pmesh-roots (\\d+)\n");

  /** The file is sound, for all that is known, but another release wrote it. */
  static final class UnknownFormatException extends IOException {
    private static final long serialVersionUID = 1;

    UnknownFormatException(String origin, String format) {
      super(origin + " has format " + format + ", and this release reads only 1");
    }
  }

  private StateFile() {}

  public static ByteString encode(RootState state) {
    ByteString body = StoredState.body(state);
    return MAGIC.concat(checksum(body.asReadOnlyByteBufferList())).concat(body);
  }

  /** The buffers may be shared, so read only their duplicates. */
  public static List<ByteBuffer> encode(StoredState state) {
    List<ByteBuffer> body = state.body();
    return ImmutableList.<ByteBuffer>builder()
        .add(MAGIC.concat(checksum(body)).asReadOnlyByteBuffer())
        .addAll(body)
        .build();
  }

  public static RootState decode(ByteString bytes, String origin) throws IOException {
    ByteString body = bytes.substring(Math.min(BODY, bytes.size()));
    check(bytes, body.asReadOnlyByteBufferList(), origin);
    return RootState.parseFrom(body);
  }

  /** The bytes may be just the start. */
  private static void check(ByteString bytes, List<ByteBuffer> body, String origin)
      throws IOException {
    Matcher line =
        ANY_FORMAT.matcher(bytes.substring(0, Math.min(bytes.size(), LONGEST_LINE)).toStringUtf8());
    if (!bytes.startsWith(MAGIC) && line.lookingAt()) {
      throw new UnknownFormatException(origin, line.group(1));
    }
    if (!bytes.startsWith(MAGIC) || bytes.size() < BODY) {
      throw new IOException(origin + " is not a backup or snapshot that this release can read");
    }
    if (!checksum(body).equals(bytes.substring(MAGIC.size(), BODY))) {
      throw new IOException(origin + " is damaged: its checksum does not match");
    }
  }

  public static RootState read(Path file) throws IOException {
    return decode(ByteString.copyFrom(Files.readAllBytes(file)), file.toString());
  }

  /** The same with no copy of large choices. Nobody may write to the file while they are in use. */
  public static StoredState open(Path file) throws IOException {
    if (Files.size(file) <= StoredState.LARGE_BYTES) {
      return StoredState.of(read(file));
    }
    try (FileChannel channel = FileChannel.open(file)) {
      return open(channel, file.toString());
    }
  }

  static StoredState open(FileChannel large, String origin) throws IOException {
    ByteBuffer all = large.map(FileChannel.MapMode.READ_ONLY, 0, large.size());
    ByteBuffer body = all.slice(BODY, all.limit() - BODY);
    check(ByteString.copyFrom(all, LONGEST_LINE), List.of(body), origin);
    return StoredState.parse(body);
  }

  static void writeTo(OutputStream out, Iterator<ByteBuffer> pieces) throws IOException {
    byte[] some = new byte[BUFFER_BYTES];
    int held = 0;
    while (pieces.hasNext()) {
      ByteBuffer piece = pieces.next().duplicate();
      while (piece.hasRemaining()) {
        int more = Math.min(piece.remaining(), some.length - held);
        piece.get(some, held, more);
        held += more;
        if (held == some.length) {
          out.write(some);
          held = 0;
        }
      }
    }
    out.write(some, 0, held);
  }

  /** Durable, and all or nothing. */
  public static void write(Path file, RootState state) throws IOException {
    write(file, StoredState.of(state));
  }

  static void write(Path file, StoredState state) throws IOException {
    List<ByteBuffer> bytes = encode(state);
    var out = new AtomicFileOutputStream(file.toFile());
    try {
      writeTo(out, bytes.iterator());
    } catch (IOException e) {
      // Closing would put the part that was written in the file's place.
      out.abort();
      throw e;
    }
    out.close();
    force(file.toAbsolutePath().resolve("..").normalize());
  }

  static void force(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  private static ByteString checksum(List<ByteBuffer> body) {
    CRC32C sum = new CRC32C();
    body.forEach(some -> sum.update(some.duplicate()));
    return ByteString.copyFrom(Ints.toByteArray(Integer.reverseBytes((int) sum.getValue())));
  }
}
