package dev.pmesh.query.session;

import dev.pmesh.query.types.PgType;
import dev.pmesh.query.wire.Replies;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shape of a result, and the formats in which the client wants it. */
record Columns(List<Replies.Column> described, List<PgType> types) {
  private static final int MODIFIER_OFFSET = 4;

  static Columns of(ResultSetMetaData result, Formats formats) throws SQLException {
    Columns columns = new Columns(new ArrayList<>(), new ArrayList<>());
    int count = result.getColumnCount();
    for (int i = 1; i <= count; i++) {
      PgType type = PgType.named(result.getColumnTypeName(i), PgType.TEXT);
      columns.types.add(type);
      columns.described.add(
          new Replies.Column(
              result.getColumnLabel(i),
              type.oid(),
              type.size(),
              modifier(type, result, i),
              formats.isBinary(i - 1, count)));
    }
    return columns;
  }

  /** The one column of SHOW. */
  static Columns text(String name) {
    return new Columns(
        List.of(new Replies.Column(name, PgType.TEXT.oid(), -1, -1, false)), List.of(PgType.TEXT));
  }

  private static int modifier(PgType type, ResultSetMetaData result, int column)
      throws SQLException {
    int precision = result.getPrecision(column);
    if (precision <= 0 || precision == Integer.MAX_VALUE) {
      return -1;
    }
    return switch (type.name()) {
      case "varchar", "bpchar" -> precision + MODIFIER_OFFSET;
      case "numeric" -> ((precision << 16) | (result.getScale(column) & 0x7ff)) + MODIFIER_OFFSET;
      default -> -1;
    };
  }

  List<byte @Nullable []> encode(ResultSet row) throws SQLException {
    List<byte @Nullable []> values = new ArrayList<>(types.size());
    for (int i = 0; i < types.size(); i++) {
      String text = row.getString(i + 1);
      values.add(text == null ? null : types.get(i).encode(text, described.get(i).binary()));
    }
    return values;
  }
}
