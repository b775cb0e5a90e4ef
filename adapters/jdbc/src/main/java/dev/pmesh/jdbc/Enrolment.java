package dev.pmesh.jdbc;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.OwedSearches;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.jdbc.internal.store.Renamings;
import dev.pmesh.policy.Policy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares a database for guards. It rewrites no rows, and can be repeated for new tables. */
public final class Enrolment {
  private static final Logger log = LoggerFactory.getLogger(Enrolment.class);

  /** Each table is locked until its transaction ends, and the server has room for few locks. */
  static final int TABLES_PER_TRANSACTION = 50;

  private static final int CONNECTIONS = 4;
  private static final Executor OWN_THREAD = task -> new Thread(task, "pmesh-enrol").start();

  /** Flyway's and Liquibase's own tables. Operators write them with no label, and no guard may. */
  public static final String MIGRATION_HISTORIES =
      "('flyway_schema_history', 'databasechangelog', 'databasechangeloglock')";

  private static final String NEW_TABLES =
      """
      SELECT c.oid::regclass FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'p') AND nspname !~ '^(pg_|information_schema$|pmesh$)'
        AND NOT EXISTS (SELECT FROM pmesh.tables WHERE rel = c.oid)
        AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid OR inhparent = c.oid AND relkind = 'r')
        AND NOT EXISTS (SELECT FROM pg_depend
          WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e')
        AND relname NOT IN %s AND pg_has_role((SELECT pmesh.owner()), relowner, 'USAGE')
      ORDER BY c.oid
      """
          .formatted(MIGRATION_HISTORIES);

  /**
   * Each database and name under which the control plane may know one of those tables. The database
   * is empty for one that has labels, and does not say where it has been.
   */
  private static final String ORIGINS =
      """
      SELECT DISTINCT database, name FROM (%s) waiting (rel), pmesh.passport(rel),
        unnest(?::text || ARRAY(SELECT jsonb_array_elements_text(passport -> 'databases')
          UNION SELECT '' FROM pg_attribute
          WHERE attrelid = rel AND attname = 'pmesh_label' AND passport -> 'databases' IS NULL)) database,
        unnest(pmesh.name_of(rel) || ARRAY(SELECT jsonb_array_elements_text(passport -> 'names'))) name
      """
          .formatted(NEW_TABLES);

  static final String OPEN_SCHEMAS =
      """
      SELECT format(rights, nspname)
      FROM pg_namespace n, unnest('{"USAGE, CREATE ON SCHEMA %I", USAGE ON ALL SEQUENCES IN SCHEMA %I}'::text[]) rights
      WHERE nspname = 'public' OR EXISTS (
        SELECT FROM pmesh.tables JOIN pg_class c ON c.oid = rel WHERE relnamespace = n.oid)
      """;

  private Enrolment() {}

  /**
   * A table that was enrolled.
   *
   * @param hadRows if so, reads of those rows are blocked unless the policy has a source for it
   */
  public record Enrolled(String table, boolean hadRows) {}

  /**
   * Enrols every table that is not yet, except those that use inheritance or have a row type that
   * cannot gain a column. {@link UnusableTables} names them. The history tables of Flyway and
   * Liquibase are left alone too.
   *
   * @param operator a connection of the tables' owner or a superuser, in auto-commit mode
   * @param name the control plane's name for this database, which no other database or shard has
   */
  @CanIgnoreReturnValue
  public static List<Enrolled> enrol(Connection operator, String name) throws SQLException {
    prepare(operator, name);
    return finish(operator);
  }

  /**
   * The same, on several connections if there are many tables.
   *
   * @param operators opens one more connection like {@code operator}
   */
  @CanIgnoreReturnValue
  public static List<Enrolled> enrol(Connection operator, String name, Work<Connection> operators)
      throws SQLException {
    prepare(operator, name);
    return enrolWaiting(operator, operators);
  }

  /**
   * The same, and asks the control plane what tables from a dump have held. That also covers those
   * of another database, and those that were dropped under an earlier release. It enrols no table
   * unless it can {@linkplain #registerNames register their names}.
   */
  @CanIgnoreReturnValue
  public static List<Enrolled> enrol(
      Connection operator,
      String name,
      Work<Connection> operators,
      Registry registry,
      Policy policy)
      throws SQLException {
    return enrol(operator, name, operators, registry, policy, Set.of());
  }

  /**
   * The same. Tables stay open to clients with no guard while the policy has a sink {@code
   * unguarded:DATABASE.TABLE} for them.
   *
   * @param only the tables to enrol, as a policy names them, or none for all
   */
  @CanIgnoreReturnValue
  public static List<Enrolled> enrol(
      Connection operator,
      String name,
      Work<Connection> operators,
      Registry registry,
      Policy policy,
      Set<String> only)
      throws SQLException {
    prepare(operator, name);
    Map<String, Set<String>> namesByDatabase = new HashMap<>();
    Queries.list(operator, ORIGINS, row -> Map.entry(row.getString(1), row.getString(2)), name)
        .forEach(
            origin ->
                namesByDatabase
                    .computeIfAbsent(origin.getKey(), database -> new HashSet<>())
                    .add(origin.getValue()));
    Set<String> strays = namesByDatabase.remove("");
    if (strays != null) {
      for (String database : HighWater.databasesWith(registry, strays)) {
        namesByDatabase.computeIfAbsent(database, unused -> new HashSet<>()).addAll(strays);
      }
    }
    for (Map.Entry<String, Set<String>> origin : namesByDatabase.entrySet()) {
      new HighWater(new Control(registry, () -> policy), origin.getKey())
          .expectBack(Access.on(operator), origin.getValue());
      new Renamings(registry, origin.getKey()).recall(Access.on(operator), origin.getValue());
    }
    registerNames(operator, registry, policy);
    List<Enrolled> enrolled = addSingly(operator, registry, policy, only);
    if (only.isEmpty()) {
      enrolled.addAll(enrolWaiting(operator, operators));
    } else {
      Roles.share(operator, OPEN_SCHEMAS);
    }
    followSinks(operator, registry, policy, false);
    return enrolled;
  }

  /**
   * Opens and closes tables as a policy's sinks say. If the policy has changed by the time that
   * this returns, call it again: that change's fence may have missed a table which was opening.
   *
   * @param nobodyIsErased unless so, a restored table under {@code subjects} stays closed until its
   *     {@linkplain Erasure#repeat erasures are repeated}
   */
  public static void followSinks(
      Connection operator, Registry registry, Policy policy, boolean nobodyIsErased)
      throws SQLException {
    new OpenTables(operator, policy).follow(registry, nobodyIsErased);
  }

  /** Those that are named or stay open may be in use, so none waits long for its lock. */
  private static List<Enrolled> addSingly(
      Connection operator, Registry registry, Policy policy, Set<String> only) throws SQLException {
    for (String name : only) {
      if (Queries.run(
              operator,
              "SELECT 1 FROM pg_class WHERE relkind IN ('r', 'p') AND pmesh.name_of(oid) = ?",
              name)
          .isEmpty()) {
        throw new SQLException("the database has no table " + name, "42P01");
      }
    }
    OpenTables open = new OpenTables(operator, policy);
    List<Enrolled> enrolled = new ArrayList<>();
    for (Map.Entry<String, String> table :
        Queries.list(
            operator,
            "SELECT pmesh.name_of(rel), rel FROM (" + NEW_TABLES + ") waiting (rel)",
            row -> Map.entry(row.getString(1), row.getString(2)))) {
      boolean listed = open.isListed(table.getKey());
      if (only.isEmpty() ? listed : only.contains(table.getKey())) {
        Locks.briefly(
            operator,
            () -> {
              enrolled.addAll(add(operator, List.of(table.getValue())));
              if (listed) {
                open.keepOpen(table.getValue(), registry);
              }
              return enrolled;
            });
      }
    }
    return enrolled;
  }

  /**
   * Tells the control plane which tables, views and columns an enrolled database has, and has had.
   *
   * @throws IllegalArgumentException if one of the policy's sources misses them
   */
  public static void registerNames(Connection operator, Registry registry, Policy policy)
      throws SQLException {
    Access access = Access.on(operator);
    if (Installation.exists(access)) {
      Installation found = Installation.read(access);
      Scripts.catchUp(operator);
      // First: once a name is known it can get a source, whose copies are under the former names.
      var searches = new OwedSearches(new Control(registry, () -> policy), found.name());
      searches.registerAll(access);
      new SourceNames(operator).register(registry, policy);
      List<String> owed = searches.problems();
      if (!owed.isEmpty()) {
        throw new IllegalArgumentException(String.join("\n", owed));
      }
    }
  }

  private static List<Enrolled> enrolWaiting(Connection operator, Work<Connection> operators)
      throws SQLException {
    Queue<List<String>> waiting =
        new ConcurrentLinkedQueue<>(
            Lists.partition(Queries.run(operator, NEW_TABLES), TABLES_PER_TRANSACTION));
    List<Enrolled> enrolled = new ArrayList<>();
    Stream.generate(
            () -> CompletableFuture.supplyAsync(() -> addAll(operators, waiting), OWN_THREAD))
        .limit(waiting.size() > CONNECTIONS ? CONNECTIONS : 0)
        .toList()
        .forEach(share -> enrolled.addAll(share.join()));
    enrolled.addAll(finish(operator));
    return enrolled;
  }

  /**
   * Stops at an error, and leaves the rest to {@link #finish}, which reports one that lasts. Two
   * connections collide if their tables share a sequence, and a server may admit no further one.
   */
  private static List<Enrolled> addAll(Work<Connection> operators, Queue<List<String>> waiting) {
    List<Enrolled> enrolled = new ArrayList<>();
    try (Connection own = operators.run()) {
      for (List<String> some = waiting.poll(); some != null; some = waiting.poll()) {
        enrolled.addAll(add(own, some));
      }
    } catch (SQLException e) {
      log.debug("Enrolment goes on with one connection less", e);
    }
    return enrolled;
  }

  /**
   * Brings a database that an earlier release enrolled up to date, as {@link #enrol} also does. The
   * guards of formats before 6 are then turned away.
   *
   * @return whether it was out of date
   */
  @CanIgnoreReturnValue
  public static boolean migrate(Connection operator) throws SQLException {
    boolean due = Installation.awaitsMigration(Access.on(operator));
    if (due) {
      Scripts.repair(operator);
    }
    return due;
  }

  private static void prepare(Connection operator, String name) throws SQLException {
    if (!name.matches("[\\w.-]{1,100}")) {
      throw new IllegalArgumentException(
          "a database's name has 1 to 100 letters, digits, dots, hyphens and underscores");
    }
    if (Installation.exists(Access.on(operator))) {
      Scripts.repair(operator);
    } else {
      Scripts.install(operator, name);
    }
    String known = Installation.read(Access.on(operator)).name();
    if (!known.equals(name)) {
      throw new SQLException("the database is enrolled as " + known + ", not " + name, "55000");
    }
  }

  private static List<Enrolled> finish(Connection operator) throws SQLException {
    List<Enrolled> enrolled = add(operator, Queries.run(operator, NEW_TABLES));
    Roles.share(operator, OPEN_SCHEMAS);
    return enrolled;
  }

  /**
   * Enrols just these new tables, in schemas that {@link #enrol} has opened. Several connections
   * may do so at once.
   *
   * @param tables names as SQL would write them
   */
  @CanIgnoreReturnValue
  public static List<Enrolled> add(Connection operator, List<String> tables) throws SQLException {
    List<Enrolled> enrolled = new ArrayList<>();
    for (List<String> some : Lists.partition(tables, TABLES_PER_TRANSACTION)) {
      enrolled.addAll(
          Locks.briefly(
              operator,
              () ->
                  Queries.list(
                      operator,
                      "SELECT pmesh.name_of(t), had_rows FROM unnest(?::text[]::regclass[]) t,"
                          + " pmesh.enrol(t) had_rows WHERE had_rows IS NOT NULL",
                      row -> new Enrolled(row.getString(1), row.getBoolean(2)),
                      operator.createArrayOf("text", some.toArray()))));
    }
    return enrolled;
  }
}
