package dev.pmesh.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link GuardedDataSource}'s connections add to JDBC. Reach it with {@link #unwrap}. These
 * settings end when a pool takes the connection back.
 */
public interface GuardedConnection extends Connection {
  /** Checks results and errors against a destination as well as this service; null for none. */
  void setReader(@Nullable String destination);

  /**
   * Has queries read only the rows that may reach the reader, and audit how many they left out.
   * Without this, one forbidden row blocks the whole result. Such a result and its statement have a
   * warning instead. Writes are not affected.
   */
  void setPermittedRowsOnly(boolean only);

  /** Sets the session's time zone, as SET is refused. Call it in auto-commit mode. */
  void setTimeZone(String name) throws SQLException;
}
