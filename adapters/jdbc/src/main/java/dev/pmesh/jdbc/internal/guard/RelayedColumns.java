package dev.pmesh.jdbc.internal.guard;

import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import org.postgresql.core.Field;

/** A result's columns as the query engine sees them, which describes them to others. */
public interface RelayedColumns extends ResultSetMetaData {
  /** A column as the server described it. */
  Field field(int column) throws SQLException;
}
