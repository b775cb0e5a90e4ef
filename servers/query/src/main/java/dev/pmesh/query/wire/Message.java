package dev.pmesh.query.wire;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A message from a client. Its fields are read in order; reading past its end is an error. */
public final class Message {
  /** The type of the first message, which has none on the wire. */
  public static final char STARTUP = '\0';

  private final char type;
  private final ByteBuffer body;

  Message(char type, byte[] body) {
    this.type = type;
    this.body = ByteBuffer.wrap(body);
  }

  public char type() {
    return type;
  }

  public int size() {
    return body.capacity();
  }

  public char character() throws SQLException {
    return (char) need(1).get();
  }

  public int int16() throws SQLException {
    return Short.toUnsignedInt(need(2).getShort());
  }

  public int int32() throws SQLException {
    return need(4).getInt();
  }

  public String string() throws SQLException {
    int start = body.position();
    int length = 0;
    while (need(1).get() != 0) {
      length++;
    }
    return utf8(body.slice(start, length));
  }

  /** A value with its length before it, or null for SQL's NULL. */
  public byte @Nullable [] value() throws SQLException {
    int length = int32();
    if (length == -1) {
      return null;
    }
    need(length);
    byte[] value = new byte[length];
    body.get(value);
    return value;
  }

  /** What has not been read yet. */
  public ByteBuffer rest() {
    return body.slice();
  }

  public static String utf8(ByteBuffer bytes) throws SQLException {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException e) {
      throw new SQLException("invalid byte sequence for encoding \"UTF8\"", "22021", e);
    }
  }

  private ByteBuffer need(int bytes) throws SQLException {
    if (bytes < 0 || body.remaining() < bytes) {
      throw new SQLException("a message of type '" + type + "' is malformed", "08P01");
    }
    return body;
  }
}
