package dev.pmesh.jdbc.internal.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A database's tables between two changes of its schema, on one run of one server. The stamp names
 * that span, and statements that carry it fail outside it.
 */
public final class Schema {
  private static final String RELATION = Queries.resource(Schema.class, "relation.sql");
  private static final int MAX_TABLES = 30_000;

  private final String stamp;
  private final String database;
  private final Dependencies dependencies;
  private final Consumer<Renamings.Alias> onAlias;
  private final Cache<List<String>, Table> tables =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_TABLES).build();

  /** For an operator's tools. */
  public Schema(String stamp, String database) {
    this(stamp, database, alias -> {});
  }

  /** The last hears of a renamed table's names before any statement uses it. */
  Schema(String stamp, String database, Consumer<Renamings.Alias> onAlias) {
    this.onAlias = onAlias;
    this.stamp = stamp;
    this.database = database;
    this.dependencies = new Dependencies(stamp);
  }

  public String stamp() {
    return stamp;
  }

  /** The stamp of the same schema on a standby. */
  public String standbyStamp() {
    return stamp.substring(0, stamp.lastIndexOf('/')) + "/standby";
  }

  /** The name given at enrolment. */
  public String database() {
    return database;
  }

  public Dependencies dependencies() {
    return dependencies;
  }

  public Optional<Table> find(Access access, String schema, String name) throws SQLException {
    Table known = tables.getIfPresent(List.of(schema, name));
    return known != null
        ? Optional.of(known)
        : fetch(access, schema, List.of(name)).stream().findFirst();
  }

  /** Fetches those that are not yet known in one round trip, if there are several. */
  public void prefetch(Access access, String schema, Collection<String> names) throws SQLException {
    List<String> unknown =
        names.stream().filter(name -> tables.getIfPresent(List.of(schema, name)) == null).toList();
    if (unknown.size() > 1) {
      fetch(access, schema, unknown);
    }
  }

  /** Asks the server for those of these tables and views that exist. */
  @CanIgnoreReturnValue
  public List<Table> fetch(Access access, String schema, List<String> names) throws SQLException {
    List<Table> found =
        access.list(
            RELATION,
            row -> new Table(schema, row.getString("relname"), row),
            stamp,
            names.toArray(String[]::new),
            schema);
    dependencies.resolve(access, found.stream().filter(table -> !table.isPlain()).toList());
    for (Table table : found) {
      table.aliases().forEach(onAlias);
      // Enrolment does not change the stamp, so a table that waits for it must be asked for again.
      if (table.relation().unreadable() == null) {
        tables.put(List.of(schema, table.relation().name()), table);
      }
    }
    return found;
  }
}
