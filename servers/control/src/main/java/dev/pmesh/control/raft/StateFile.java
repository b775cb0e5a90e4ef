package dev.pmesh.control.raft;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.util.AtomicFileOutputStream;

/** A snapshot or backup: a magic line, a CRC-32C of the rest, and a {@link RootState}. */
public final class StateFile {
  private static final ByteString MAGIC = ByteString.copyFromUtf8("pmesh-roots 1\n");
  private static final int BODY = MAGIC.size() + Integer.BYTES;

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
    ByteString body = state.toByteString();
    return MAGIC.concat(checksum(body)).concat(body);
  }

  public static RootState decode(ByteString bytes, String origin) throws IOException {
    Matcher line =
        ANY_FORMAT.matcher(bytes.substring(0, Math.min(bytes.size(), 32)).toStringUtf8());
    if (!bytes.startsWith(MAGIC) && line.lookingAt()) {
      throw new UnknownFormatException(origin, line.group(1));
    }
    if (!bytes.startsWith(MAGIC) || bytes.size() < BODY) {
      throw new IOException(origin + " is not a backup or snapshot that this release can read");
    }
    ByteString body = bytes.substring(BODY);
    if (!checksum(body).equals(bytes.substring(MAGIC.size(), BODY))) {
      throw new IOException(origin + " is damaged: its checksum does not match");
    }
    return RootState.parseFrom(body);
  }

  public static RootState read(Path file) throws IOException {
    return decode(ByteString.copyFrom(Files.readAllBytes(file)), file.toString());
  }

  /** Durable, and all or nothing. */
  public static void write(Path file, RootState state) throws IOException {
    byte[] bytes = encode(state).toByteArray();
    var out = new AtomicFileOutputStream(file.toFile());
    try {
      out.write(bytes);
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

  private static ByteString checksum(ByteString body) {
    return ByteString.copyFrom(Hashing.crc32c().hashBytes(body.asReadOnlyByteBuffer()).asBytes());
  }
}
