package dev.pmesh.jdbc.internal.guard;

import com.google.common.io.ByteStreams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.sql.Types;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.ByteStreamWriter;

/** Reads a parameter that is given as a stream, since its value may be bound more than once. */
final class Streams {
  private static final int BUFFER = 4096;

  private Streams() {}

  static boolean isStream(@Nullable Object value) {
    return value instanceof InputStream
        || value instanceof Reader
        || value instanceof ByteStreamWriter;
  }

  /** A setter's value, with bytes or a string for a stream. Text may end before its length. */
  static @Nullable Object read(String setter, Object[] arguments) throws SQLException {
    if (!isStream(arguments[1])) {
      return arguments[1];
    } else if (arguments[1] instanceof ByteStreamWriter writer) {
      return written(writer, arguments[0]);
    }
    boolean object = setter.equals("setObject");
    boolean sized = arguments.length > 2 && !object;
    long length = sized ? ((Number) arguments[2]).longValue() : Long.MAX_VALUE;
    String parameter = "parameter " + arguments[0];
    if (length < 0) {
      throw new SQLException("the length of " + parameter + " is negative", "22023");
    }
    try {
      if (!(arguments[1] instanceof InputStream stream)) {
        return text((Reader) arguments[1], length);
      }
      if (setter.equals("setUnicodeStream")) {
        return text(new InputStreamReader(stream, StandardCharsets.UTF_8), length);
      }
      byte[] bytes = ByteStreams.limit(stream, length).readAllBytes();
      if (setter.equals("setAsciiStream")
          || (object && arguments.length > 2 && arguments[2].equals(Types.LONGVARCHAR))) {
        return new String(bytes, StandardCharsets.UTF_8);
      }
      if (sized && bytes.length < length) {
        throw new SQLException(
            "the stream of %s ended after %d of %d bytes"
                .formatted(parameter, bytes.length, length),
            "22023");
      }
      return bytes;
    } catch (IOException e) {
      throw new SQLException("cannot read " + parameter, "58030", e);
    }
  }

  /** The driver would fill up with zeros, as when a writer has been used before. */
  private static byte[] written(ByteStreamWriter writer, Object number) throws SQLException {
    int length = writer.getLength();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      writer.writeTo(() -> bytes);
    } catch (IOException e) {
      throw new SQLException("cannot read parameter " + number, "58030", e);
    }
    if (bytes.size() != length) {
      throw new SQLException(
          "the writer of parameter %s gave %d bytes for a length of %d"
              .formatted(number, bytes.size(), length),
          "22023");
    }
    return bytes.toByteArray();
  }

  /** Leaves the rest for the next parameter. */
  private static String text(Reader reader, long length) throws IOException {
    StringBuilder text = new StringBuilder();
    char[] buffer = new char[BUFFER];
    while (text.length() < length) {
      int read = reader.read(buffer, 0, (int) Math.min(BUFFER, length - text.length()));
      if (read < 0) {
        break;
      }
      text.append(buffer, 0, read);
    }
    return text.toString();
  }
}
