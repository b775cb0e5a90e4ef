package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.policy.Label;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A result as the query engine sees it, which passes its values on as the server printed them. */
public interface RelayedRows extends ResultSet {
  /** What a row and each of its values are taken to weigh, besides their bytes. */
  int OVERHEAD_BYTES = 24;

  /**
   * Rows in UTF-8.
   *
   * @param last whether the result has no more
   * @param withdrawn finds the rows that may no longer be sent
   */
  record Chunk(List<byte[] @Nullable []> rows, long bytes, boolean last, Work<BitSet> withdrawn) {
    /**
     * Call just before the rows, in any form, are sent. Drops those whose members have withdrawn.
     */
    public <T> List<T> stillConsenting(List<T> encoded) throws SQLException {
      BitSet gone = withdrawn.run();
      return gone.isEmpty()
          ? encoded
          : IntStream.range(0, encoded.size())
              .filter(i -> !gone.get(i))
              .mapToObj(encoded::get)
              .toList();
    }
  }

  /** Reads rows until it has so many, or so many bytes. The connection must transfer text. */
  Chunk nextRows(long mostRows, long enoughBytes) throws SQLException;

  /** Says whose own data the rows so far are. Their receiver must take it on. */
  Label members() throws SQLException;
}
