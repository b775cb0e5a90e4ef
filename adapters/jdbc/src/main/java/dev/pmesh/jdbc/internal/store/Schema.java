package dev.pmesh.jdbc.internal.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.sql.UntraceableException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A database's tables between two changes of its schema, on one run of one server. Statements carry
 * its stamp and its {@link Fingerprints}, and so fail outside that span.
 */
public final class Schema {
  private static final String RELATION =
      Queries.resource(Schema.class, "key-defaults.sql")
          .replace("{relation.sql}", Queries.resource(Schema.class, "relation.sql"));

  /**
   * By the version of its rule, as a transaction's snapshot may show one that is replaced. It may
   * also show a dropped view, whose visibility is null.
   */
  private static final String DEFINITIONS =
      """
      SELECT coalesce(jsonb_object_agg(r.oid || '/' || r.xmin, pg_get_viewdef(c.oid)), '{}')
      FROM pg_class c JOIN pg_rewrite r ON ev_class = c.oid AND rulename = '_RETURN'
      WHERE pmesh.at(NULL) = ? AND relname = ANY (?::name[]) AND relkind = 'v'
        AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = ?::name)
        AND pg_table_is_visible(c.oid) IS NOT NULL
      """;

  private static final int MAX_TABLES = 30_000;

  private final String stamp;
  private final String database;
  private final boolean decodable;
  private final Qualifier qualifier;
  private final Dependencies dependencies;
  private final Purity purity;
  private final ChangeCapture capture;
  private final Fingerprints fingerprints;
  private final Function<Naming, List<OwedSearches.Owed>> onRenamed;
  private final Consumer<String> onView;
  private final Cache<List<String>, Table> tables =
      CacheBuilder.newBuilder().maximumSize(MAX_TABLES).build();

  /** For an operator's tools. */
  public Schema(Installation found) {
    this(found, table -> List.of(), view -> {});
  }

  /** The last two hear of a renamed table's names, and of a view's, before a statement uses it. */
  Schema(
      Installation found,
      Function<Naming, List<OwedSearches.Owed>> onRenamed,
      Consumer<String> onView) {
    this.onView = onView;
    this.onRenamed = onRenamed;
    this.stamp = found.stamp();
    this.database = found.name();
    this.decodable = found.decodable();
    this.fingerprints = new Fingerprints(found.code());
    this.qualifier = Qualifier.database(database);
    this.dependencies = new Dependencies(stamp);
    this.capture = new ChangeCapture(found);
    this.purity = new Purity(dependencies, stamp);
  }

  /**
   * Call before this is shared, with the same epoch's schema on a former primary whose every commit
   * this one has. Else all of a new primary's guards would read its catalog at once.
   */
  void inherit(Schema former) {
    // First, since a table's fingerprint is noted before it is listed.
    Map<List<String>, Table> known = Map.copyOf(former.tables.asMap());
    // Replication slots belong to one server.
    if (!decodable && !former.decodable && fingerprints.inherit(former.fingerprints)) {
      dependencies.inherit(former.dependencies);
      tables.putAll(known);
    }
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

  public ChangeCapture capture() {
    return capture;
  }

  Purity purity() {
    return purity;
  }

  public Fingerprints fingerprints() {
    return fingerprints;
  }

  /** Whether one of these calls, for which there is no {@link #refusal}, runs SQL or PL/pgSQL. */
  public boolean runsOwnCode(List<Call> calls) {
    return calls.stream().anyMatch(purity::hasBody);
  }

  /** The refusal for a call that the policy does not name as pure, or that is not. */
  public Optional<UntraceableException> refusal(Access access, List<Call> calls, Policy policy)
      throws SQLException {
    Optional<UntraceableException> unnamed = Call.refusal(calls, policy);
    return unnamed.isPresent()
        ? unnamed
        : purity.refusal(access, calls.stream().filter(call -> call.matters(policy)).toList());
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
    String[] wanted = names.toArray(String[]::new);
    // Printing a view locks its tables. Only a transaction that has them can pass a migration.
    Optional<Access> caller = access.caller();
    String definitions =
        caller.isEmpty() ? "{}" : caller.get().run(DEFINITIONS, stamp, wanted, schema).get(0);
    List<Table> found =
        access.list(
            RELATION,
            row -> new Table(database, qualifier, capture, schema, row.getString("relname"), row),
            definitions,
            stamp,
            wanted,
            schema);
    long[] changed = found.stream().filter(Table::isChanged).mapToLong(Table::oid).toArray();
    if (changed.length > 0) {
      access.run("SELECT pmesh.catch_up(?::int8[]::oid[]::regclass[])", (Object) changed);
      return fetch(access, schema, names);
    }
    found.forEach(fingerprints::add);
    dependencies.resolve(access, found.stream().filter(table -> !table.isPlain()).toList());
    for (Table table : found) {
      table.introduce(onRenamed);
      if (table.relation().definition() != null) {
        onView.accept(table.name());
      }
      // Enrolment does not change the stamp, so a table that waits for it must be asked for again.
      if (table.relation().unreadable() == null) {
        tables.put(List.of(schema, table.relation().name()), table);
      }
    }
    return found;
  }
}
