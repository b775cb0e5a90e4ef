package dev.pmesh.jdbc.internal.store;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Place.Commits;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.FlowCount;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The labels that cover all that was ever written to a database's tables, by table key. */
public record HighWater(Control control, String database) {
  private static final int RAISES_IN_FLIGHT = 64;
  private static final long LONGEST_PAUSE_MILLIS = 128;
  private static final String RAISE =
      "SELECT pmesh.raise(?::text[], ?::text[], ?::text[], ?::int[])";

  /** These are one transaction. It does not wait long, as others may need its connection. */
  private static final String RAISE_AT =
      "SET LOCAL lock_timeout = 20; " + RAISE + "; SELECT pmesh.at(?)";

  /**
   * Raises labels in the control plane, which a restore cannot undo, and then in the database. Call
   * it in a transaction that has already written {@code pmesh.tables}, for which a vouch waits.
   */
  public void raise(Access access, Map<String, Label> labels) throws SQLException {
    register(labels);
    requireAll(labels, raiseInDatabase(access, RAISE, labels, labels.values()));
  }

  /**
   * The same outside a transaction. It fails unless the stamp still holds once the rows are locked,
   * as a control plane that was restored in between has lost the first half.
   */
  public void raise(Access access, String stamp, Map<String, Label> labels) throws SQLException {
    register(labels);
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(access.timeoutSeconds());
    for (long millis = 1; ; millis = Math.min(2 * millis, LONGEST_PAUSE_MILLIS)) {
      try {
        requireAll(labels, raiseInDatabase(access, RAISE_AT, labels, labels.values(), stamp));
        return;
      } catch (SQLException e) {
        if (!"55P03".equals(e.getSQLState())) {
          throw e;
        }
        if (System.nanoTime() - end > 0) {
          throw new SQLException(
              "another transaction, perhaps an operator's, holds the table's labels", "57014", e);
        }
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
    }
  }

  private static void requireAll(Map<String, Label> labels, int found) throws SQLException {
    if (found != labels.size()) {
      throw new SQLException("not all of these tables are enrolled", "42P01");
    }
  }

  /** Raises labels in the control plane only. */
  public void register(Map<String, Label> labels) {
    if (labels.size() == 1) {
      labels.forEach((key, label) -> control.registry().raise(prefix() + key, label.anonymous()));
      return;
    }
    ExecutorService pool = Executors.newFixedThreadPool(RAISES_IN_FLIGHT);
    try {
      List<CompletableFuture<Void>> raises =
          labels.entrySet().stream()
              .map(e -> CompletableFuture.runAsync(() -> register(Map.ofEntries(e)), pool))
              .toList();
      raises.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      pool.shutdownNow();
    }
  }

  /** Gives the control plane the database's own labels, also those of rows that are gone. */
  public void registerAll(Access access) throws SQLException {
    Map<String, Label> labels = new HashMap<>();
    access
        .list(
            "SELECT key, high_water FROM pmesh.tables WHERE high_water NOT IN ('-', '*')"
                + " UNION ALL SELECT name, label FROM pmesh.absent WHERE label NOT IN ('-', '*')",
            row -> Map.entry(row.getString(1), StoredLabel.parse(row.getString(2)).label()))
        .forEach(table -> labels.merge(table.getKey(), table.getValue(), Label::join));
    register(labels);
  }

  /**
   * Gives the control plane the labels of the flows into this database's tables, under any name.
   */
  public void registerWritten(Access access, List<FlowCount> flows) throws SQLException {
    Policy policy = control.policy().get();
    Map<String, Label> byName = new HashMap<>();
    for (FlowCount flow : flows) {
      String to = flow.destination();
      if (flow.outcome().tookPlace()
          && Qualifier.of(to).includes(Qualifier.database(database))
          && policy.destination(to).kind() == Kind.TABLE) {
        byName.merge(
            Qualifier.bare(to),
            flow.canBeNamedBy(policy) ? flow.label() : policy.anything(),
            Label::join);
      }
    }
    Map<String, Label> labels = new HashMap<>();
    access
        .list(
            "SELECT key, unnest(names) FROM pmesh.tables",
            row -> Map.entry(row.getString(1), byName.getOrDefault(row.getString(2), Label.PUBLIC)))
        .stream()
        .filter(table -> !table.getValue().equals(Label.PUBLIC))
        .forEach(table -> labels.merge(table.getKey(), table.getValue(), Label::join));
    register(labels);
  }

  /** Has every row read under its table's high-water label. Call it in a transaction. */
  void distrustRows(Access access, Commits commits) throws SQLException {
    Map<String, Label> labels = registered();
    access.run("SELECT pg_advisory_xact_lock(hashtext('pmesh.epoch'))");
    new Renamings(control.registry(), database).recall(access);
    if (commits == Commits.MAY_BE_LOST) {
      send(access, "raise_namesakes", labels);
      raiseInDatabase(access, RAISE, labels, labels.values());
    } else {
      // They may be from before a correction, and must go when the doubt does.
      raiseInDatabase(access, RAISE, Map.of(), labels.values());
      send(access, "cast_doubt", labels);
    }
    access.run("SELECT pmesh.distrust(?)", commits == Commits.MAY_BE_LOST);
    new ReopenedTables(control, database).close(access);
  }

  /** Whether a guard has found a crash that nothing witnessed, and nobody has vouched since. */
  public static boolean isInDoubt(Access access) throws SQLException {
    return !access.run("SELECT 1 FROM pmesh.tables WHERE doubt <> '-' LIMIT 1").isEmpty();
  }

  /** A crash casts no doubt on tables that are read under their high-water labels anyway. */
  boolean hasRowLabels(Access access) throws SQLException {
    Map<String, Label> labels = registered();
    return !access
        .run(
            "SELECT 1 FROM pmesh.tables LEFT JOIN unnest(?::text[], ?::text[]) given (key, label)"
                + " USING (key)"
                + " WHERE NOT pmesh.covers(floor || ',-', concat_ws(',', high_water, label)) LIMIT 1",
            labels.keySet().toArray(String[]::new),
            labels.values().stream().map(StoredLabel::text).toArray(String[]::new))
        .isEmpty();
  }

  /** Tells a database what tables of some names have held here, before it enrols their like. */
  public void expectBack(Access access, Set<String> names) throws SQLException {
    Map<String, Label> labels = registered();
    labels.keySet().removeIf(key -> !names.contains(Renamings.firstName(key)));
    if (!labels.isEmpty()) {
      send(access, "expect_back", labels);
    }
  }

  private Map<String, Label> registered() {
    Map<String, Label> labels = new TreeMap<>();
    control
        .registry()
        .labels(prefix())
        .forEach((key, l) -> labels.put(key.substring(prefix().length()), l));
    // A table that a backup lacks may since have taken the name of one that it has.
    return new Renamings(control.registry(), database).underAllNames(labels);
  }

  /** The databases in which a table may have had one of some names. It lists all tables of all. */
  public static Set<String> databasesWith(Registry registry, Set<String> names) {
    Set<String> databases = new TreeSet<>();
    for (String key : registry.labels("sql/").keySet()) {
      List<String> parts = Splitter.on('/').limit(4).splitToList(key);
      if (parts.get(2).equals("names") || names.contains(Renamings.firstName(parts.get(3)))) {
        databases.add(parts.get(1));
      }
    }
    return databases;
  }

  /** By database, the first names of the tables to which a category was ever written. */
  public static SetMultimap<String, String> labelledTables(Registry registry) {
    SetMultimap<String, String> tables = TreeMultimap.create();
    registry
        .labels("sql/")
        .forEach(
            (key, label) -> {
              List<String> parts = Splitter.on('/').limit(4).splitToList(key);
              if (parts.get(2).equals("tables") && !label.withoutSubjects().equals(Label.PUBLIC)) {
                tables.put(parts.get(1), Renamings.firstName(parts.get(3)));
              }
            });
    return tables;
  }

  private static void send(Access access, String function, Map<String, Label> labels)
      throws SQLException {
    access.run(
        "SELECT pmesh." + function + "(?::text[], ?::text[])",
        labels.keySet().toArray(String[]::new),
        labels.values().stream().map(StoredLabel::text).toArray(String[]::new));
  }

  /** Refuses a database whose labels were written while their ids stood for other names. */
  public void requireMeanings(Access access) throws SQLException {
    for (Map.Entry<Label, Integer> part :
        access.list(
            "SELECT part, meaning FROM pmesh.meanings",
            row -> Map.entry(StoredLabel.parse(row.getString(1)).label(), row.getInt(2)))) {
      if (!control.knowing(part.getKey()).keepsMeaning(part.getKey(), part.getValue())) {
        throw new SQLException(
            "the labels in " + database + " were written under a policy with other ids", "55000");
      }
    }
  }

  /** Records what the ids stand for in a label that is stored elsewhere in the database. */
  public void noteMeanings(Access access, Label label) throws SQLException {
    raiseInDatabase(access, RAISE, Map.of(), List.of(label));
  }

  /** Counts the tables that it found. */
  @CanIgnoreReturnValue
  private int raiseInDatabase(
      Access access,
      String sql,
      Map<String, Label> labels,
      Collection<Label> stored,
      Object... more)
      throws SQLException {
    Policy policy = control.knowing(Label.joinAll(stored));
    List<Label> parts =
        stored.stream().distinct().flatMap(l -> l.parts().stream()).distinct().toList();
    Object[] arguments = {
      labels.keySet().toArray(String[]::new),
      labels.values().stream().map(StoredLabel::text).toArray(String[]::new),
      parts.stream().map(StoredLabel::text).toArray(String[]::new),
      parts.stream().mapToInt(policy::meaning).toArray()
    };
    return access
        .list(sql, row -> row.getInt(1), ObjectArrays.concat(arguments, more, Object.class))
        .get(0);
  }

  private String prefix() {
    return keyOf(database, "");
  }

  /** Where the control plane has a table's. */
  public static String keyOf(String database, String tableKey) {
    return "sql/" + database + "/tables/" + tableKey;
  }
}
