package dev.pmesh.jdbc.internal.guard;

/**
 * A standby shows a commit before its primary does, which waits for a confirmation. So a standby's
 * answer is held back until the primary shows all that it may have seen. Else a later read, there,
 * would go back in time.
 */
public final class Overtaking {
  /**
   * For the standby, after its reads. Takes any earlier snapshot of the primary's, and gives an
   * array of the transactions that have committed here and were not in it.
   */
  public static final String NEWER =
      """
      SELECT ARRAY(SELECT id FROM (
          SELECT pg_snapshot_xip(earlier) UNION ALL SELECT n::text::xid8
          FROM generate_series(pg_snapshot_xmax(earlier)::text::bigint, next::text::bigint - 1) n) since (id)
        WHERE CASE WHEN id < next THEN pg_xact_status(id) = 'committed' END)::text
      FROM (SELECT ?::text::pg_snapshot, pg_snapshot_xmax(pg_current_snapshot()) OFFSET 0) s (earlier, next)""";

  /** What {@link #NEWER} gives if the primary need not be asked. */
  public static final String NONE = "{}";

  /**
   * For the primary. Takes that array and the stamp, and gives a snapshot once it shows them all.
   */
  public static final String SHOWN =
      """
      SELECT now::text FROM pg_current_snapshot() now
      WHERE NOT EXISTS (SELECT FROM unnest(?::text::xid8[]) id WHERE NOT pg_visible_in_snapshot(id, now))
        AND pmesh.at(?) IS NULL""";

  private Overtaking() {}
}
