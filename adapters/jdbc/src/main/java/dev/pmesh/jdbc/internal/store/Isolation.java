package dev.pmesh.jdbc.internal.store;

import com.google.common.base.Ascii;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;

/** A level of isolation, by its names in SQL and in JDBC. */
public enum Isolation {
  READ_UNCOMMITTED(Connection.TRANSACTION_READ_UNCOMMITTED),
  READ_COMMITTED(Connection.TRANSACTION_READ_COMMITTED),
  REPEATABLE_READ(Connection.TRANSACTION_REPEATABLE_READ),
  SERIALIZABLE(Connection.TRANSACTION_SERIALIZABLE);

  private final int level;

  Isolation(int level) {
    this.level = level;
  }

  static Isolation of(int level) throws SQLException {
    return Arrays.stream(values())
        .filter(each -> each.level == level)
        .findAny()
        .orElseThrow(() -> new SQLException("there is no level of isolation " + level, "0A000"));
  }

  static Isolation named(String sql) {
    return valueOf(Ascii.toUpperCase(sql).replace(' ', '_'));
  }

  public int level() {
    return level;
  }

  String sql() {
    return Ascii.toLowerCase(name()).replace('_', ' ');
  }
}
