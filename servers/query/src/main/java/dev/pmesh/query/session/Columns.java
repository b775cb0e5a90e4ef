package dev.pmesh.query.session;

import dev.pmesh.jdbc.internal.guard.RelayedColumns;
import dev.pmesh.query.types.PgType;
import dev.pmesh.query.wire.Replies;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Field;

/** The shape of a result, and the formats in which the client wants it. */
record Columns(List<Replies.Column> described, List<PgType> types) {

  static Columns of(ResultSetMetaData result, Formats formats) throws SQLException {
    Columns columns = new Columns(new ArrayList<>(), new ArrayList<>());
    int count = result.getColumnCount();
    for (int i = 1; i <= count; i++) {
      PgType type = PgType.described(result.getColumnTypeName(i), result.getColumnType(i));
      Field field = result.unwrap(RelayedColumns.class).field(i);
      columns.types.add(type);
      columns.described.add(
          new Replies.Column(
              result.getColumnLabel(i),
              field.getTableOid(),
              field.getPositionInTable(),
              type.oid(),
              type.size(),
              type.oid() == field.getOID() ? field.getMod() : -1,
              formats.isBinary(i - 1, count)));
    }
    return columns;
  }

  /** The same in other formats. */
  Columns in(Formats formats) throws SQLException {
    List<Replies.Column> changed = new ArrayList<>();
    for (Replies.Column c : described) {
      boolean binary = formats.isBinary(changed.size(), types.size());
      changed.add(
          new Replies.Column(
              c.name(), c.table(), c.position(), c.oid(), c.size(), c.modifier(), binary));
    }
    return new Columns(changed, types);
  }

  /** The one column of SHOW. */
  static Columns text(String name) {
    return new Columns(
        List.of(new Replies.Column(name, 0, 0, PgType.TEXT.oid(), -1, -1, false)),
        List.of(PgType.TEXT));
  }

  /** Turns the values that are wanted as bytes into those, in place. */
  List<byte[] @Nullable []> encode(List<byte[] @Nullable []> rows) throws SQLException {
    for (int i = 0; i < types.size(); i++) {
      for (int r = 0; described.get(i).binary() && r < rows.size(); r++) {
        byte[] text = rows.get(r)[i];
        if (text != null) {
          rows.get(r)[i] = types.get(i).encode(new String(text, StandardCharsets.UTF_8), true);
        }
      }
    }
    return rows;
  }
}
