package dev.pmesh.query.session;

import com.google.common.primitives.Longs;
import dev.pmesh.query.types.PgType;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGobject;

/** A parameter's value, as text. */
record Argument(PgType type, @Nullable String text) {
  static void bind(List<Argument> arguments, PreparedStatement statement) throws SQLException {
    for (int i = 0; i < arguments.size(); i++) {
      arguments.get(i).bind(statement, i + 1);
    }
  }

  /**
   * Binds it as a value that goes straight into a column of its type. The guard can send untyped
   * texts as one array, whatever the column's type.
   */
  void bindForColumn(PreparedStatement statement, int number) throws SQLException {
    boolean big = type.name().equals("int8");
    if (!big && !type.name().equals("int4")) {
      statement.setObject(number, text, Types.OTHER);
    } else if (text == null) {
      statement.setNull(number, big ? Types.BIGINT : Types.INTEGER);
    } else {
      bind(statement, number);
    }
  }

  void bind(PreparedStatement statement, int number) throws SQLException {
    // Integers go as such, so that the guard can count the keys in a range.
    Long integer = text == null ? null : Longs.tryParse(text);
    if (integer != null && type.name().equals("int8")) {
      statement.setLong(number, integer);
    } else if (integer != null && type.name().equals("int4") && integer == integer.intValue()) {
      statement.setInt(number, integer.intValue());
    } else if (type.isInferred()) {
      statement.setObject(number, text, Types.OTHER);
    } else {
      PGobject typed = new PGobject();
      typed.setType(type.name());
      typed.setValue(text);
      statement.setObject(number, typed);
    }
  }
}
