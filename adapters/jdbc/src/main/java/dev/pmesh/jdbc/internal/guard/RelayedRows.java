package dev.pmesh.jdbc.internal.guard;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result as the query engine sees it, which passes its values on as the server printed them. */
public interface RelayedRows extends ResultSet {
  /** What a row and each of its values are taken to weigh, besides their bytes. */
  int OVERHEAD_BYTES = 24;

  /**
   * Rows in UTF-8.
   *
   * @param last whether the result has no more
   */
  record Chunk(List<byte[] @Nullable []> rows, long bytes, boolean last) {}

  /** Reads rows until it has so many, or so many bytes. The connection must transfer text. */
  Chunk nextRows(long mostRows, long enoughBytes) throws SQLException;
}
