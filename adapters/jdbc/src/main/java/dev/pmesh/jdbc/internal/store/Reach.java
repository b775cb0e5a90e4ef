package dev.pmesh.jdbc.internal.store;

import dev.pmesh.enforcer.spi.Registry;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A point that the log of three copies must reach past, since an acknowledged commit follows it.
 * The control plane keeps the furthest that a guard has {@linkplain LastCommit told} it.
 *
 * @param term of the primary that wrote it
 */
record Reach(long term, long position) {
  static final Reach NONE = new Reach(0, 0);

  private static final byte VERSION = 1;
  private static final int BYTES = 1 + 2 * Long.BYTES;

  private static final String TERM =
      "SELECT coalesce(nullif(current_setting('pmesh.term', true), ''), '0')";

  /** All copies have come back since, their keepers saw no loss, and the next term begins early. */
  private static final String LOST =
      """
      SELECT 1 FROM (SELECT ?::bigint AS term, ?::bigint AS place) known
      WHERE term >= nullif(current_setting('pmesh.witnessed', true), '')::bigint
        AND term < nullif(current_setting('pmesh.started', true), '')::bigint
        AND place >= (SELECT min(split_part(era, '@', 2)::bigint)
          FROM unnest(string_to_array(current_setting('pmesh.eras', true), ' ')) era
          WHERE split_part(era, '@', 1)::bigint > term)""";

  /** The start of the primary's term, which is {@link #NONE} unless keepers chose it. */
  static Reach ofTerm(Access primary) throws SQLException {
    return new Reach(Long.parseLong(primary.run(TERM).get(0)), 0);
  }

  static Reach recorded(Registry registry, String database) throws SQLException {
    return decode(registry.get(key(database)).orElse(null));
  }

  /** Has the control plane know of this one, or of a further one. */
  void record(Registry registry, String database) throws SQLException {
    byte[] own = ByteBuffer.allocate(BYTES).put(VERSION).putLong(term).putLong(position).array();
    byte[] kept;
    do {
      kept = registry.get(key(database)).orElse(null);
    } while (isPast(decode(kept)) && !registry.compareAndSet(key(database), kept, own));
  }

  boolean isPast(Reach other) {
    return term != other.term ? term > other.term : position > other.position;
  }

  boolean isLostBy(Access primary) throws SQLException {
    return position > 0 && !primary.run(LOST, term, position).isEmpty();
  }

  private static Reach decode(byte @Nullable [] kept) throws SQLException {
    if (kept == null) {
      return NONE;
    }
    ByteBuffer bytes = ByteBuffer.wrap(kept);
    if (kept.length != BYTES || bytes.get() != VERSION) {
      throw new SQLException("the record of the last commit has an unknown format", "55000");
    }
    return new Reach(bytes.getLong(), bytes.getLong());
  }

  private static String key(String database) {
    return "sql/" + database + "/reach";
  }
}
