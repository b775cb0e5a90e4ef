package dev.pmesh.query.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.query.types.PgType;
import dev.pmesh.query.wire.Message;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a COPY, in PostgreSQL's text, CSV or binary format. */
final class CopiedRows {
  private static final int MAX_ROW_BYTES = 8 << 20;
  private static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0\0\0\0\0".getBytes(ISO_8859_1);
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(.))", Pattern.DOTALL);

  private static final CharMatcher SAME_IN_UTF_8 = CharMatcher.inRange('\1', '\177');

  private final Copy format;
  private final String nothing;
  private final List<PgType> types;
  private final CopyData in;
  private @Nullable String firstEnding;

  CopiedRows(Copy format, List<PgType> types, CopyData in) throws SQLException {
    this.format = format;
    this.nothing = new String(format.nothing, ISO_8859_1);
    this.types = types;
    this.in = in;
    if (format.binary) {
      if (!Arrays.equals(bytes(SIGNATURE.length), SIGNATURE)) {
        throw bad("COPY file signature not recognized");
      }
      bytes(int32());
    } else if (format.header) {
      line();
    }
  }

  /** Null after the last. */
  @Nullable List<Argument> next() throws SQLException {
    List<@Nullable String> values = in.peek() < 0 ? null : format.binary ? binaryRow() : textRow();
    if (values == null) {
      // A marker may have ended the rows, and what follows it would be lost.
      if (in.peek() >= 0) {
        throw bad("received copy data after the end-of-copy marker");
      }
      return null;
    }
    List<Argument> row = new ArrayList<>(values.size());
    for (String value : values) {
      row.add(new Argument(types.get(row.size()), value));
    }
    return row;
  }

  private @Nullable List<@Nullable String> binaryRow() throws SQLException {
    int count = ByteBuffer.wrap(bytes(Short.BYTES)).getShort();
    if (count == -1) {
      return null;
    }
    requireWidth(count);
    List<@Nullable String> values = new ArrayList<>();
    for (PgType type : types) {
      int length = int32();
      values.add(length == -1 ? null : type.decode(bytes(length), true));
    }
    return values;
  }

  private int int32() throws SQLException {
    return Ints.fromByteArray(bytes(Integer.BYTES));
  }

  @CanIgnoreReturnValue
  private byte[] bytes(int length) throws SQLException {
    requireRoom(Integer.toUnsignedLong(length));
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      if (in.peek() < 0) {
        throw bad("unexpected EOF in COPY data");
      }
      bytes[i] = (byte) in.read();
    }
    return bytes;
  }

  private @Nullable List<@Nullable String> textRow() throws SQLException {
    List<String> fields = line();
    if (fields.equals(List.of("\\."))) {
      return null;
    }
    requireWidth(fields.size());
    List<@Nullable String> values = new ArrayList<>();
    for (String field : fields) {
      values.add(value(field));
    }
    return values;
  }

  private @Nullable String value(String field) throws SQLException {
    boolean quoted = field.indexOf(format.csv ? '"' : '\\') >= 0;
    // PostgreSQL ends the data there before version 18, and would lose the rest.
    if (quoted
        && !format.csv
        && ESCAPE.matcher(field).results().anyMatch(it -> ".".equals(it.group(3)))) {
      throw bad("end-of-copy marker is not alone on its line");
    } else if (field.equals(nothing)) {
      return null;
    }
    String bytes = !quoted ? field : format.csv ? unquote(field) : unescape(field);
    return SAME_IN_UTF_8.matchesAllOf(bytes) ? bytes : Message.utf8(ISO_8859_1.encode(bytes));
  }

  /** The fields of a line as they were written, with a character for each byte. */
  @CanIgnoreReturnValue
  private List<String> line() throws SQLException {
    List<String> fields = new ArrayList<>();
    StringBuilder field = new StringBuilder();
    boolean quoted = false;
    long length = 0;
    int next = in.read();
    for (; next >= 0 && (quoted || (next != '\n' && next != '\r')); next = in.read()) {
      requireRoom(++length);
      if (next == format.delimiter && !quoted) {
        fields.add(field.toString());
        field.setLength(0);
      } else {
        field.append((char) next);
        // In the text format, a backslash quotes one byte.
        quoted = format.csv ? quoted != (next == '"') : !quoted && next == '\\';
      }
    }
    if (quoted) {
      throw bad("the data ends inside a quoted field");
    }
    if (next == '\r' && in.peek() == '\n') {
      in.read();
      requireSameEnding("\r\n");
    } else if (next >= 0) {
      requireSameEnding(Character.toString(next));
    }
    fields.add(field.toString());
    return fields;
  }

  /** As in PostgreSQL, since one of another kind is probably part of a value. */
  private void requireSameEnding(String ending) throws SQLException {
    if (firstEnding == null) {
      firstEnding = ending;
    } else if (!firstEnding.equals(ending)) {
      throw bad("a line break differs from the first: quote or escape those inside a value");
    }
  }

  private static String unquote(String field) {
    StringBuilder value = new StringBuilder();
    boolean quoted = false;
    for (int i = 0; i < field.length(); i++) {
      char next = field.charAt(i);
      quoted ^= next == '"';
      if (next != '"' || (quoted && i > 0 && field.charAt(i - 1) == '"')) {
        value.append(next);
      }
    }
    return value.toString();
  }

  static String unescape(String field) {
    return ESCAPE
        .matcher(field)
        .replaceAll(escape -> Matcher.quoteReplacement(Character.toString(meaning(escape) & 0xFF)));
  }

  private static int meaning(MatchResult escape) {
    if (escape.group(3) == null) {
      return escape.group(1) != null
          ? Integer.parseInt(escape.group(1), 8)
          : Integer.parseInt(escape.group(2), 16);
    }
    int control = Copy.ESCAPES.indexOf(escape.group(3));
    return control < 0 ? escape.group(3).charAt(0) : Copy.CONTROLS.charAt(control);
  }

  private void requireWidth(int count) throws SQLException {
    if (count != types.size()) {
      throw bad("a row of the COPY has " + count + " values for " + types.size() + " columns");
    }
  }

  private static void requireRoom(long bytes) throws SQLException {
    if (bytes > MAX_ROW_BYTES) {
      throw new SQLException(
          "the limit on a row of a COPY is " + MAX_ROW_BYTES + " bytes", "54000");
    }
  }

  private static SQLException bad(String message) {
    return new SQLException(message, "22P04");
  }
}
