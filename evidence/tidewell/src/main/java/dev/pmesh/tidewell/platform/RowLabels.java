package dev.pmesh.tidewell.platform;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** What a side adds to Tidewell's statements by hand. Only the peer adds anything. */
public interface RowLabels {
  RowLabels NONE = new RowLabels() {};

  /** The text to prepare in place of a statement. */
  default String sql(String statement) {
    return statement;
  }

  /** Comes before a row's values are used, and throws if they may not be. */
  default void read(ResultSet row) throws SQLException {}

  /** Comes before a row is written, and throws if it may not be. */
  default void write(PreparedStatement row, String table) throws SQLException {}
}
