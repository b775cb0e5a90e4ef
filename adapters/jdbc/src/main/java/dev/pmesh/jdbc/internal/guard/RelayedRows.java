package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.policy.Label;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A result as the query engine sees it, which passes its values on as the server printed them. */
public interface RelayedRows extends ResultSet {
  /** What a row and each of its values are taken to weigh, besides their bytes. */
  int OVERHEAD_BYTES = 24;

  /**
   * Whose own data a row is. Its receiver must take that on.
   *
   * @param omissible whether the other rows stay true without it
   */
  record Members(Label label, boolean omissible) {}

  /**
   * Rows in UTF-8.
   *
   * @param last whether the result has no more
   * @param members those of each row, or none if the result's label says all
   * @param withdrawn finds the rows that may no longer be sent
   */
  record Chunk(
      List<byte[] @Nullable []> rows,
      long bytes,
      boolean last,
      List<Members> members,
      Work<BitSet> withdrawn) {
    /**
     * Call just before the rows, in any form, are sent. Drops those whose members have withdrawn,
     * and tells of the members of the others.
     */
    public <T> List<T> stillConsenting(List<T> encoded, Consumer<Members> kept)
        throws SQLException {
      if (members.isEmpty()) {
        return encoded;
      }
      BitSet stay = withdrawn.run();
      stay.flip(0, encoded.size());
      stay.stream().mapToObj(members::get).forEach(kept);
      return stay.stream().mapToObj(encoded::get).toList();
    }
  }

  /** Reads rows until it has so many, or so many bytes. The connection must transfer text. */
  Chunk nextRows(long mostRows, long enoughBytes) throws SQLException;
}
