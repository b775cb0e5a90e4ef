package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Queries.Work;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a value from the driver's result. The usual getters are called without reflection. */
final class Getters {
  private Getters() {}

  static @Nullable Object get(ResultSet row, int column, Method getter, Object[] arguments)
      throws SQLException {
    return switch (getter.getName()) {
      case "getString" -> row.getString(column);
      case "getLong" -> row.getLong(column);
      case "getInt" -> row.getInt(column);
      case "getBytes" -> row.getBytes(column);
      case "getBoolean" -> row.getBoolean(column);
      case "getDouble" -> row.getDouble(column);
      default -> other(row, column, getter, arguments);
    };
  }

  /** See {@link RelayedRows#nextRows}. A query about the schema has a printer. */
  static RelayedRows.Chunk chunk(
      ResultSet rows,
      int mostColumns,
      @Nullable VisibleSchema printer,
      long mostRows,
      long enoughBytes,
      Work<Boolean> wanted,
      List<RelayedRows.Members> members,
      Work<BitSet> withdrawn)
      throws SQLException {
    int width = Math.min(mostColumns, rows.getMetaData().getColumnCount());
    // Of any other type, the driver gives the bytes of the text.
    boolean[] binary = new boolean[width];
    for (int i = 0; i < width; i++) {
      binary[i] = rows.getMetaData().getColumnType(i + 1) == Types.BINARY;
    }
    List<byte[] @Nullable []> chunk = new ArrayList<>();
    long bytes = 0;
    while (chunk.size() < mostRows && bytes < enoughBytes) {
      if (!rows.next()) {
        return new RelayedRows.Chunk(chunk, bytes, true, members, withdrawn);
      } else if (!wanted.run()) {
        continue;
      }
      byte[] @Nullable [] row = new byte[width][];
      for (int i = 0; i < width; i++) {
        byte[] value =
            printer != null || binary[i] ? printed(rows, i + 1, printer) : rows.getBytes(i + 1);
        bytes += value == null ? 0 : value.length;
        row[i] = value;
      }
      bytes += (width + 1L) * RelayedRows.OVERHEAD_BYTES;
      chunk.add(row);
    }
    return new RelayedRows.Chunk(chunk, bytes, false, members, withdrawn);
  }

  private static byte @Nullable [] printed(
      ResultSet row, int column, @Nullable VisibleSchema printer) throws SQLException {
    Object text =
        printer == null
            ? row.getString(column)
            : printer.onPublicPath(row, column, row.getString(column));
    return text == null ? null : text.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static @Nullable Object other(
      ResultSet row, int column, Method getter, Object[] arguments) throws SQLException {
    Class<?> type =
        arguments.length > 1 && arguments[1] instanceof Class<?> asked
            ? asked
            : getter.getReturnType();
    // The driver would follow these to data that no statement named.
    if (type == Blob.class
        || Clob.class.isAssignableFrom(type)
        || (type == Object.class && row.getMetaData().getColumnType(column) == Types.REF_CURSOR)) {
      throw Facade.unsupported("a large object or a cursor");
    }
    return Descriptions.value(Facade.forward(row, getter, arguments));
  }
}
