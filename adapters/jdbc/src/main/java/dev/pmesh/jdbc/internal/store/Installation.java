package dev.pmesh.jdbc.internal.store;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * What enrolment left in a database.
 *
 * @param code the fingerprint of its own functions, casts and operators
 * @param decodable whether its server's log can be decoded for logical replication
 */
public record Installation(String name, String stamp, long code, boolean decodable) {
  /**
   * The earliest format of the schema {@code pmesh} whose guards can use this one. It is in format
   * 7, which only adds {@link Copies}.
   */
  public static final int VERSION = 6;

  private static final String EARLIER =
      "is in an earlier format: migrate it with 'pmesh sql enrol'";

  /** The table with the format, which had another name before 3. */
  private static final String TABLE =
      """
      SELECT 'pmesh.' || relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE nspname = 'pmesh' AND relname IN ('installation', 'state') AND relkind = 'r'
        AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')""";

  /**
   * A restore drops the triggers first, and gives the grants last. The function is the latest that
   * this format has gained.
   */
  private static final String WHOLE =
      """
      SELECT 1 FROM pg_trigger WHERE tgrelid = to_regclass('pmesh.state') AND tgname = 'reload'
        AND has_table_privilege('public', tgrelid, 'SELECT')
        AND EXISTS (SELECT FROM pg_proc
          WHERE proname = 'shut_returned' AND pronamespace = to_regnamespace('pmesh'))""";

  /** Whether it has what a restore brings at its end, if the dump has grants. */
  public static boolean isWhole(Access access) throws SQLException {
    return !access.run(WHOLE).isEmpty();
  }

  /** Whether the database was ever enrolled. */
  public static boolean exists(Access access) throws SQLException {
    return !access.run("SELECT 1 FROM pg_namespace WHERE nspname = 'pmesh'").isEmpty();
  }

  /** The name that it was enrolled under, in whichever format. */
  public static Optional<String> name(Access access) throws SQLException {
    return column(access, "name").stream().findFirst();
  }

  /** Whether an earlier release enrolled it, and it has not been migrated to the end. */
  public static boolean awaitsMigration(Access access) throws SQLException {
    return hasEarlierVersion(access) || (isWhole(access) && lacksCopies(access));
  }

  /** Whether that migration must turn the earlier release's guards away. */
  public static boolean hasEarlierVersion(Access access) throws SQLException {
    return versions(access).stream().anyMatch(version -> version < VERSION);
  }

  /** Whether it is in format 6 at most. */
  public static boolean lacksCopies(Access access) throws SQLException {
    return !access.run("SELECT 1 WHERE to_regclass('pmesh.copies') IS NULL").isEmpty();
  }

  /** Fails for a later format, which this release must not touch. */
  private static List<Integer> versions(Access access) throws SQLException {
    List<Integer> versions = column(access, "version").stream().map(Integer::valueOf).toList();
    if (versions.stream().anyMatch(version -> version > VERSION)) {
      throw unusable("is in a later format: upgrade Purpose Mesh in this program");
    }
    return versions;
  }

  private static List<String> column(Access access, String name) throws SQLException {
    List<String> table = access.run(TABLE);
    return table.isEmpty() ? List.of() : access.run("SELECT " + name + " FROM " + table.get(0));
  }

  /**
   * Reads it from the primary.
   *
   * @throws SQLException if it is absent, or not whole, as in the middle of a restore
   */
  public static Installation read(Access access) throws SQLException {
    List<Integer> versions = versions(access);
    if (versions.isEmpty()) {
      throw unusable("is not enrolled: see 'pmesh sql enrol'");
    }
    if (!versions.contains(VERSION)) {
      throw unusable(EARLIER);
    }
    if (!isWhole(access)) {
      throw unusable("is being restored, or has lost its grants: see 'pmesh sql enrol'");
    }
    if (lacksCopies(access)) {
      throw unusable(EARLIER);
    }
    List<Installation> found =
        access.list(
            "SELECT name, pmesh.at(NULL), pmesh.code_print(), current_setting('wal_level') = 'logical'"
                + " FROM pmesh.installation",
            row ->
                new Installation(
                    row.getString(1), row.getString(2), row.getLong(3), row.getBoolean(4)));
    if (found.size() != 1) {
      throw unusable("has had a dump of the schema pmesh loaded over it: run 'pmesh sql enrol'");
    }
    if (found.get(0).stamp.endsWith("/standby")) {
      throw unusable("is a standby");
    }
    return found.get(0);
  }

  public Installation at(String laterStamp) {
    return new Installation(name, laterStamp, code, decodable);
  }

  private static SQLException unusable(String why) {
    return new SQLException("the database " + why, "55000");
  }
}
