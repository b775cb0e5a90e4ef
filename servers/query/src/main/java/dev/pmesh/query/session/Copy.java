package dev.pmesh.query.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.pmesh.query.wire.Replies;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import io.netty.buffer.ByteBuf;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The table and format of a COPY, and how one {@code TO STDOUT} writes its rows. */
final class Copy {
  static final String CONTROLS = "\b\f\n\r\t\013";
  static final String ESCAPES = "bfnrtv";

  /** The table's name, or empty for a query. */
  private final List<String> table;

  /** The columns that are asked for, or empty for all. */
  private final List<String> named;

  final boolean csv;
  final boolean binary;
  final boolean header;
  final char delimiter;
  final byte[] nothing;

  private Copy(
      List<String> table,
      List<String> named,
      String format,
      boolean header,
      String delimiter,
      String nothing) {
    if (!delimiter.matches("[\\t\\p{Punct} &&[^\\\\.\"]]")) {
      throw UntraceableException.unsupported("this delimiter of COPY");
    }
    this.table = table;
    this.named = named;
    this.csv = format.equals("csv");
    this.binary = format.equals("binary");
    this.header = header;
    this.delimiter = delimiter.charAt(0);
    this.nothing = nothing.getBytes(UTF_8);
  }

  /** The query whose rows a COPY statement asks for. */
  static Tokens query(Tokens copy) {
    if (copy.is(1, "(")) {
      Span inside = copy.inside(1);
      return new Tokens(IntStream.range(inside.from(), inside.to()).mapToObj(copy::get).toList());
    }
    int end = copy.afterDotted(1);
    String columns =
        copy.is(end, "(")
            ? copy.names(end).stream().map(Sql::quote).collect(Collectors.joining(", "))
            : "*";
    return Script.splitNative("SELECT " + columns + " FROM " + copy.text(new Span(1, end))).get(0);
  }

  /** The {@link #query} without the generated columns of a table, which could not be loaded. */
  String sql(String query, Connection warehouse) throws SQLException {
    if (table.isEmpty()) {
      return query;
    }
    String name = Iterables.getLast(table);
    String schema = table.size() > 1 ? table.get(table.size() - 2) : Relation.DEFAULT_SCHEMA;
    StringJoiner stored = new StringJoiner(", ");
    boolean generated = false;
    // The names are taken as patterns.
    try (ResultSet columns = warehouse.getMetaData().getColumns(null, schema, name, "%")) {
      while (columns.next()) {
        if (!columns.getString("TABLE_SCHEM").equals(schema)
            || !columns.getString("TABLE_NAME").equals(name)) {
          continue;
        }
        if (columns.getString("IS_GENERATEDCOLUMN").equals("YES")) {
          if (named.contains(columns.getString("COLUMN_NAME"))) {
            throw new SQLException(
                "column \"%s\" is a generated column".formatted(columns.getString("COLUMN_NAME")),
                "42P10");
          }
          generated = named.isEmpty();
        } else {
          stored.add(Sql.quote(columns.getString("COLUMN_NAME")));
        }
      }
    }
    return generated ? "SELECT %s FROM %s".formatted(stored, table()) : query;
  }

  String table() {
    return table.stream().map(Sql::quote).collect(Collectors.joining("."));
  }

  static boolean isFromTheClient(Tokens copy) {
    return !copy.is(1, "(") && copy.is(direction(copy), "from", "stdin");
  }

  private static int direction(Tokens copy) {
    int at = copy.is(1, "(") ? 1 : copy.afterDotted(1);
    return copy.is(at, "(") ? copy.partner(at) + 1 : at;
  }

  /** Reads the options, in parentheses or in the older form without. */
  static Copy of(Tokens copy) {
    int to = direction(copy);
    if (!copy.is(to, "to", "stdout") && !isFromTheClient(copy)) {
      throw UntraceableException.unsupported("COPY, other than TO STDOUT or FROM STDIN,");
    }
    String format = "text";
    boolean header = false;
    Map<String, String> texts = new HashMap<>();
    for (int at = to + 2; at < copy.size(); at++) {
      String word = copy.get(at).text();
      switch (word) {
        case "with", "(", ")", ",", "format", "text", "'text'" -> {}
        case "csv", "'csv'" -> format = "csv";
        case "binary", "'binary'" -> {
          if (!isFromTheClient(copy)) {
            throw UntraceableException.unsupported("COPY with binary");
          }
          format = "binary";
        }
        case "header" -> {
          String value = Ascii.toLowerCase(copy.get(at + 1).text());
          header = !value.matches("0|'?(false|off)'?");
          at += !header || value.matches("1|'?(true|on)'?") ? 1 : 0;
        }
        case "delimiter", "null" -> {
          at = copy.skip(at + 1, "as");
          texts.put(word, string(copy, at));
        }
        default ->
            throw copy.get(at).isName()
                ? UntraceableException.unsupported("COPY with " + word)
                : copy.errorAt(at);
      }
    }
    boolean csv = format.equals("csv");
    return new Copy(
        copy.is(1, "(") ? List.of() : copy.dotted(1),
        copy.is(1, "(") || to == copy.afterDotted(1) ? List.of() : copy.names(copy.afterDotted(1)),
        format,
        header,
        texts.getOrDefault("delimiter", csv ? "," : "\t"),
        texts.getOrDefault("null", csv ? "" : "\\N"));
  }

  void begin(Replies out, Columns columns) {
    out.copyOut(columns.described().size());
    if (header) {
      row(
          out,
          columns.described().stream().map(c -> c.name().getBytes(UTF_8)).toArray(byte[][]::new));
    }
  }

  void row(Replies out, byte[] @Nullable [] values) {
    out.copyData(line -> write(values, line));
  }

  private void write(byte[] @Nullable [] values, ByteBuf line) {
    for (int i = 0; i < values.length; i++) {
      byte[] value = values[i];
      if (i > 0) {
        line.writeByte(delimiter);
      }
      if (value == null) {
        line.writeBytes(nothing);
      } else if (csv) {
        quote(value, values.length == 1, line);
      } else {
        escape(value, line);
      }
    }
    line.writeByte('\n');
  }

  private void quote(byte[] value, boolean alone, ByteBuf line) {
    // Unquoted, these would read as a null and as the end of the data.
    boolean needed =
        Arrays.equals(value, nothing) || (alone && Arrays.equals(value, new byte[] {'\\', '.'}));
    for (byte b : value) {
      needed |= b == delimiter || b == '"' || b == '\n' || b == '\r';
    }
    if (!needed) {
      line.writeBytes(value);
      return;
    }
    line.writeByte('"');
    for (byte b : value) {
      if (b == '"') {
        line.writeByte(b);
      }
      line.writeByte(b);
    }
    line.writeByte('"');
  }

  private void escape(byte[] value, ByteBuf line) {
    int from = 0;
    for (int i = 0; i < value.length; i++) {
      byte b = value[i];
      int control = b < ' ' ? CONTROLS.indexOf(b) : -1;
      if (control >= 0 || b == '\\' || b == delimiter) {
        line.writeBytes(value, from, i - from).writeByte('\\');
        line.writeByte(control >= 0 ? ESCAPES.charAt(control) : b);
        from = i + 1;
      }
    }
    line.writeBytes(value, from, value.length - from);
  }

  private static String string(Tokens copy, int at) {
    String literal = copy.get(at).text();
    if (literal.matches("[Ee]'[^']*'")) {
      return CopiedRows.unescape(literal.substring(2, literal.length() - 1));
    }
    if (copy.get(at).type() != Token.Type.STRING || !literal.startsWith("'")) {
      throw copy.errorAt(at);
    }
    return literal.substring(1, literal.length() - 1).replace("''", "'");
  }
}
