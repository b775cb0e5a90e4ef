package dev.pmesh.jdbc.internal.store;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** What enrolment left in a database. */
public record Installation(String name, String stamp) {
  /** Of the schema {@code pmesh}, and of labels as rows hold them. */
  public static final int VERSION = 2;

  private static final String MISSING_FUNCTIONS =
      "SELECT 1 WHERE to_regproc('pmesh.upserted') IS NULL OR to_regclass('pmesh.lease') IS NULL"
          + " OR to_regclass('pmesh.tables_names') IS NULL OR to_regproc('pmesh.cast_doubt') IS NULL"
          + " OR to_regproc('pmesh.record_of') IS NULL"
          + " OR to_regproc('pmesh.borrow_sources') IS NULL OR to_regproc('pmesh.mentions') IS NULL";

  /** Whether the database was ever enrolled. */
  public static boolean exists(Access access) throws SQLException {
    return !access.run("SELECT 1 FROM pg_namespace WHERE nspname = 'pmesh'").isEmpty();
  }

  /** The name that it was enrolled under, in whichever format. */
  public static Optional<String> name(Access access) throws SQLException {
    return versions(access).isEmpty()
        ? Optional.empty()
        : access.run("SELECT name FROM pmesh.state").stream().findFirst();
  }

  /** Whether an enrolled database still lets in the guards of format 1. */
  public static boolean servesFormatOne(Access access) throws SQLException {
    return versions(access).contains("1");
  }

  /** Whether an enrolled database is in format 1. */
  public static boolean awaitsMigration(Access access) throws SQLException {
    return versions(access).equals(List.of("1"));
  }

  /** Whether an earlier build of this format enrolled it. */
  public static boolean lacksFunctions(Access access) throws SQLException {
    return !versions(access).isEmpty() && !access.run(MISSING_FUNCTIONS).isEmpty();
  }

  /** None in the middle of a restore. */
  private static List<String> versions(Access access) throws SQLException {
    String triggers =
        "SELECT 1 FROM pg_event_trigger"
            + " WHERE evtname IN ('pmesh_ddl', 'pmesh_drop') AND evtenabled IN ('O', 'A')";
    return access.run(triggers).size() == 2
        ? access.run("SELECT version FROM pmesh.state")
        : List.of();
  }

  /**
   * Reads it from the primary.
   *
   * @throws SQLException if it is absent, or not whole, as in the middle of a restore
   */
  public static Installation read(Access access) throws SQLException {
    List<String> versions = versions(access);
    if (versions.isEmpty()) {
      throw unusable("is not enrolled, or has lost its event triggers: see 'pmesh sql enrol'");
    }
    if (versions.equals(List.of("1")) || !access.run(MISSING_FUNCTIONS).isEmpty()) {
      throw unusable("is in an earlier format: migrate it with 'pmesh sql enrol'");
    }
    List<Installation> found =
        access.list(
            "SELECT name, pmesh.at(NULL) FROM pmesh.state WHERE version = ?",
            row -> new Installation(row.getString(1), row.getString(2)),
            VERSION);
    if (found.size() > 1) {
      throw unusable("has had a dump of the schema pmesh loaded over it: run 'pmesh sql enrol'");
    }
    if (found.isEmpty()) {
      throw unusable("was not enrolled in format " + VERSION);
    }
    if (found.get(0).stamp.endsWith("/standby")) {
      throw unusable("is a standby");
    }
    return found.get(0);
  }

  private static SQLException unusable(String why) {
    return new SQLException("the database " + why, "55000");
  }
}
