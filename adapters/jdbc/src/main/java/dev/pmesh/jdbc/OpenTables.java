package dev.pmesh.jdbc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.OpenTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Tables that clients with no guard may use. The policy has a sink {@code unguarded:DATABASE.TABLE}
 * for those clients, so it is the data's owners who approve that.
 */
final class OpenTables {
  private static final String TABLES =
      """
      SELECT c.oid, nspname, relname, pmesh.name_of(rel), open, concat_ws(',', high_water, floor, doubt)
      FROM pmesh.tables JOIN pg_class c ON c.oid = rel JOIN pg_namespace n ON n.oid = relnamespace""";

  /** Those that a restore has closed, and that no erasure has been through since. */
  private static final String RESTORED =
      "SELECT pmesh.name_of(rel) FROM pmesh.tables WHERE swept ^@ 'dumped'";

  private final Connection operator;
  private final Policy policy;
  private final Installation installation;
  private Schema schema;

  /** An enrolled table, with all that its rows may have. */
  record Entry(
      long oid, String schema, String relation, String name, boolean open, StoredLabel held) {}

  OpenTables(Connection operator, Installation installation, Policy policy) {
    this.operator = operator;
    this.policy = policy;
    this.installation = installation;
    this.schema = new Schema(installation);
  }

  OpenTables(Connection operator, Policy policy) throws SQLException {
    this(operator, Installation.read(Access.on(operator)), policy);
  }

  List<Entry> all() throws SQLException {
    return entries(TABLES + " ORDER BY 1");
  }

  boolean isListed(String table) {
    return OpenTable.isListed(policy, sinkOf(table));
  }

  /**
   * Call in the transaction that enrols a listed table, so that its clients are never turned away.
   */
  void keepOpen(String sqlName, Registry registry) throws SQLException {
    for (Entry table : entries(TABLES + " WHERE rel = ?::regclass", sqlName)) {
      Optional<String> objection = toStayingOpen(table);
      if (objection.isPresent()) {
        throw new SQLException(objection.get(), "42501");
      }
      note(table, registry);
      Queries.run(operator, "SELECT pmesh.reopen(" + table.oid + ")");
    }
  }

  /**
   * Opens and closes tables as the policy says. The roots hear of each before it opens, and after
   * it has closed. One that a restore may have given erased members' rows is opened only once they
   * are gone.
   */
  void follow(Registry registry, boolean nobodyIsErased) throws SQLException {
    Set<String> open = new HashSet<>();
    List<String> unswept = nobodyIsErased ? List.of() : Queries.run(operator, RESTORED);
    for (Entry table : all()) {
      boolean allowed =
          isListed(table.name)
              && toStayingOpen(table).isEmpty()
              && (table.open
                  || !unswept.contains(table.name)
                  || Whose.of(policy, load(table)) == null);
      if (allowed) {
        open.add(note(table, registry));
      }
      if (allowed != table.open) {
        Locks.briefly(
            operator, "SELECT pmesh.%s(%s)".formatted(allowed ? "reopen" : "shut", table.oid));
      }
    }
    noteClosed(registry, schema.database(), open);
  }

  /** Tells restored roots of the tables that are open, so that their fences judge those again. */
  void noteForgotten(Registry registry) throws SQLException {
    for (Entry table : entries(TABLES + " WHERE open")) {
      String key = OpenTable.prefixOf(schema.database()) + table.name;
      if (registry.get(key).flatMap(OpenTable::decode).isEmpty()) {
        note(table, registry);
      }
    }
  }

  /** Takes back the notes of a database's tables, except those under some keys. */
  static void noteClosed(Registry registry, String database, Set<String> open) throws SQLException {
    for (String key : registry.labels(OpenTable.prefixOf(database)).keySet()) {
      if (!open.contains(key)) {
        set(registry, key, new byte[0]);
      }
    }
  }

  /** Gives the note's key. */
  @CanIgnoreReturnValue
  private String note(Entry table, Registry registry) throws SQLException {
    OpenTable noted = described(table);
    registry.raise(noted.key(), table.held.label());
    set(registry, noted.key(), noted.encode());
    return noted.key();
  }

  private static void set(Registry registry, String key, byte[] value) throws SQLException {
    byte[] was = registry.get(key).orElse(null);
    if (!Arrays.equals(was, value)
        && !registry.compareAndSet(key, was, value)
        && !Arrays.equals(registry.get(key).orElse(null), value)) {
      throw new SQLException(
          "another enrolment is opening or closing tables: run this again", "40001");
    }
  }

  private OpenTable described(Entry entry) throws SQLException {
    Table table = load(entry);
    return new OpenTable(
        schema.database(),
        entry.name,
        HighWater.keyOf(schema.database(), table.key()),
        sink(entry).purposes(),
        table.qualifiedSourceNames());
  }

  /** One sentence for each table that is open or listed, and must not be open. */
  List<String> problems() throws SQLException {
    List<String> problems = new ArrayList<>();
    for (Entry table : all()) {
      if (table.open || isListed(table.name)) {
        toStayingOpen(table)
            .map(why -> why + (table.open ? ". Run 'pmesh sql enrol' to close it" : ""))
            .ifPresent(problems::add);
      }
    }
    return problems;
  }

  /** The objection to giving such clients what a table holds now. */
  Optional<String> toRelease(Entry table) throws SQLException {
    return described(table).objection(policy, stored(table)).flatMap(why -> objection(table, why));
  }

  /** All that a read of it could carry. */
  Label label(Entry entry) throws SQLException {
    return described(entry).label(policy, stored(entry));
  }

  private Label stored(Entry entry) throws SQLException {
    boolean unknown = entry.held.predates() && load(entry).source(policy).isEmpty();
    return entry.held.label().join(unknown ? policy.anything() : Label.PUBLIC);
  }

  /** Guards check their writes only against the table, so that must admit no more than the sink. */
  private Optional<String> toStayingOpen(Entry entry) throws SQLException {
    Optional<String> now = toRelease(entry);
    if (now.isPresent()) {
      return now;
    }
    Table table = load(entry);
    if (table.source(policy).isEmpty()) {
      return objection(entry, "it has no source, for the rows that they write");
    }
    Destination sink = sink(entry);
    Destination store = policy.destination(table.qualifiedName());
    boolean bounded =
        !store.observes()
            && !store.carrier()
            && (!store.known() || store.purposes().containsAll(sink.purposes()));
    return bounded || sink.letsThrough(policy.anything())
        ? Optional.empty()
        : objection(
            entry,
            "guards may write what "
                + sink.name()
                + " does not admit: give the table that sink's purposes, or let the sink observe");
  }

  private static Optional<String> objection(Entry table, String why) {
    return Optional.of("clients with no guard must not use " + table.name + ": " + why);
  }

  private Destination sink(Entry table) {
    return policy.compiled().destination(sinkOf(table.name)).asExit();
  }

  private String sinkOf(String table) {
    return OpenTable.sinkOf(schema.database(), table);
  }

  private Table load(Entry table) throws SQLException {
    return Rereading.untilSteady(operator, () -> loadOnce(table));
  }

  private Table loadOnce(Entry table) throws SQLException {
    // Enrolling a partition that has rows changes the stamp, as a guard may at any time.
    String stamp = Queries.run(operator, "SELECT pmesh.at(NULL)").get(0);
    if (!stamp.equals(schema.stamp())) {
      schema = new Schema(installation.at(stamp));
    }
    return schema
        .find(Access.on(operator), table.schema, table.relation)
        .orElseThrow(() -> new SQLException(table.name + " is gone", "42P01"));
  }

  private List<Entry> entries(String query, Object... arguments) throws SQLException {
    return Queries.list(
        operator,
        query,
        row ->
            new Entry(
                row.getLong(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getBoolean(5),
                StoredLabel.parse(row.getString(6))),
        arguments);
  }
}
