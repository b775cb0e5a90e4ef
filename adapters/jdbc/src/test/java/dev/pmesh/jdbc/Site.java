package dev.pmesh.jdbc;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.sql.DataSource;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.postgresql.ds.PGSimpleDataSource;

/** A mesh with an enrolled database of its own, and its services. */
final class Site extends Fixtures implements AutoCloseable {
  static final String POLICY =
      CATEGORIES
          + """
      opt_outs: [no_ads]
      declassifiers:
        not_religion: {by: [app], remove: [religion], add: [clicks], approved_by: [privacy]}
      destinations:
        app:     {kind: service, carrier: true}
        matcher: {kind: service, purposes: [matchmaking]}
        ads:     {kind: service, purposes: [ads]}
        "ads_*": {kind: table, purposes: [ads]}
        "t_*":   {kind: table, carrier: true}
        members: {kind: table, carrier: true}
        notes:   {kind: table, carrier: true}
      sources:
        job: []
        members: [profile]
        members.faith: [religion]
      """;

  static final String TIGHTER = tighter(POLICY);

  /** The sessions in which a caller's commit waits for the standby, from FROM on. */
  static final String WAITING_COMMITS =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~* '^(COMMIT|INSERT|UPDATE)'";

  private static final String SCHEMA =
      MEMBERS
          + """
      CREATE TABLE notes (id bigint PRIMARY KEY, body text, n int NOT NULL DEFAULT 0);
      CREATE TABLE ads_picks (id bigint PRIMARY KEY, body text);
      """;

  private static final AtomicInteger DATABASES = new AtomicInteger();

  final TestMesh mesh;
  final String database;
  private final Server server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<String, GuardedDataSource> sources = new ConcurrentHashMap<>();
  private final Map<String, Connection> connections = new ConcurrentHashMap<>();

  /** What a statement gave, and the label of the zone that ran it afterwards. */
  record Answer(List<String> rows, List<String> label) {}

  Site(Server server) throws SQLException {
    this(server, newDatabase(server), Duration.ofMinutes(1));
  }

  Site(Server server, String database, Duration lease) throws SQLException {
    this.server = server;
    this.database = database;
    this.mesh = TestMesh.start(POLICY, lease);
    try (Connection operator = operator()) {
      enrol(operator, database, SCHEMA, mesh.policy());
    }
  }

  static String newDatabase(Server server) throws SQLException {
    String name = "site" + DATABASES.incrementAndGet();
    try (Connection operator = server.plain("pmesh", Role.OPERATOR, "ops").getConnection()) {
      Queries.run(operator, "CREATE DATABASE " + name);
    }
    return name;
  }

  PGSimpleDataSource plain(Role role, String name) {
    return server.plain(database, role, name);
  }

  Connection operator() throws SQLException {
    return plain(Role.OPERATOR, "ops").getConnection();
  }

  /** Runs SQL as the superuser, past the guard. What it writes is declared as public. */
  List<String> admin(String sql) throws SQLException {
    try (Connection operator = operatorFor(sql)) {
      return run(operator, sql);
    }
  }

  /** Runs a migration for which no event trigger fires, and leaves them all as they were. */
  void unseen(String ddl) throws SQLException {
    if (server.managed) {
      admin(ddl);
      return;
    }
    String all = "UPDATE pg_event_trigger SET evtenabled = '%s';";
    admin(
        admin("SELECT 1 FROM pg_settings WHERE name = 'event_triggers'").isEmpty()
            ? all.formatted("D") + ddl + ";" + all.formatted("A")
            : "SET event_triggers = off;" + ddl);
  }

  private Connection operatorFor(String sql) throws SQLException {
    Connection operator = operator();
    run(operator, "SET pmesh.operator = on");
    if (sql.matches("(?s).*(INSERT INTO|UPDATE .* SET|DELETE FROM) .*")) {
      declarePublic(operator);
    }
    return operator;
  }

  /** Makes tables, and enrols them. */
  void create(String ddl) throws SQLException {
    try (Connection operator = operatorFor(ddl)) {
      run(operator, ddl);
      Enrolment.enrol(operator, database);
    }
  }

  /** What the doctor finds. */
  List<String> problems() throws SQLException {
    try (Connection operator = operator()) {
      return DatabaseCheck.problems(operator, mesh.policy());
    }
  }

  /** Vouches for the database, and gives the record for the audit. */
  @CanIgnoreReturnValue
  AuditEvent vouch() throws SQLException {
    List<AuditEvent> records = new ArrayList<>();
    try (Connection operator = operator()) {
      Vouching.vouch(operator, mesh.registry(), mesh.policy(), "ops", records::add);
    }
    return Iterables.getOnlyElement(records);
  }

  GuardedDataSource source(String service) {
    return sources.computeIfAbsent(
        service, name -> new GuardedDataSource(mesh.enforcer(name), plain(Role.SERVICE, name)));
  }

  /** Call before a service's first statement. Gives a list to which its guard's are then added. */
  List<String> watch(String service) {
    List<String> texts = new CopyOnWriteArrayList<>();
    watch(service, texts::add);
    return texts;
  }

  /** Starts work of {@code app}, and returns once that stands still before it sends its commit. */
  <T> Future<T> frozenAtCommit(CompletableFuture<?> thaw, Callable<T> work) throws SQLException {
    return frozenAt(text -> text.endsWith("COMMIT") || commitsByItself(text), thaw, work);
  }

  static boolean commitsByItself(String statement) {
    return statement.contains("pmesh.settled(");
  }

  /** Reloads the settings. The server's processes each take them in by themselves. */
  void awaitSynchronousStandbyWanted() throws SQLException {
    admin("SELECT pg_reload_conf()");
    patiently()
        .until(
            () -> {
              try (Connection operator = operator();
                  Statement commit = operator.createStatement()) {
                commit.setQueryTimeout(1);
                commit.execute("SELECT pg_logical_emit_message(true, 'test', '')");
                return commit.getWarnings() != null;
              }
            });
  }

  /** The same before any statement of the guard's. */
  <T> Future<T> frozenAt(Predicate<String> statement, CompletableFuture<?> thaw, Callable<T> work)
      throws SQLException {
    CompletableFuture<Boolean> frozen = new CompletableFuture<>();
    closeGuard("app");
    watch(
        "app",
        text -> {
          if (statement.test(text)) {
            frozen.complete(true);
            thaw.join();
          }
        });
    Future<T> result = inBackground(work);
    patiently().until(frozen::isDone);
    return result;
  }

  void watch(String service, Consumer<String> texts) {
    DataSource driver = plain(Role.SERVICE, service);
    DataSource watched =
        Reflection.newProxy(
            DataSource.class,
            (source, getConnection, none) -> watched(driver.getConnection(), texts));
    sources.put(service, new GuardedDataSource(mesh.enforcer(service), watched));
  }

  /** Tells of each statement before it is prepared. */
  static Connection watched(Connection connection, Consumer<String> texts) {
    return Reflection.newProxy(
        Connection.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("prepareStatement")) {
            texts.accept((String) arguments[0]);
          }
          try {
            return method.invoke(connection, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }

  /** The service's one connection, which keeps its prepared statements from call to call. */
  Connection connection(String service) throws SQLException {
    Connection known = connections.get(service);
    if (known == null || known.isClosed()) {
      known = source(service).getConnection();
      connections.put(service, known);
    }
    return known;
  }

  void reconnect() throws SQLException {
    for (Connection connection : connections.values()) {
      connection.close();
    }
  }

  /** The service's next statement goes through a new one. */
  void closeGuard(String service) throws SQLException {
    connection(service).close();
    source(service).close();
    sources.remove(service);
  }

  Scope enter(String service, String... categories) {
    return mesh.enforcer(service).enter("job", mesh.label(categories));
  }

  /** Runs a statement in a new, public zone. */
  Answer ask(String service, String sql, Object... arguments) throws SQLException {
    try (Scope scope = enter(service)) {
      return new Answer(run(connection(service), sql, arguments), zoneLabel());
    }
  }

  /** Runs a statement as the carrier {@code app}, in a zone with some categories. */
  Answer write(String sql, String... categories) throws SQLException {
    try (Scope scope = enter("app", categories)) {
      return new Answer(run(connection("app"), sql), zoneLabel());
    }
  }

  /** Runs a statement of one parameter as a batch, in a new zone with some categories. */
  int[] batch(String service, String sql, List<?> values, String... categories)
      throws SQLException {
    try (Scope scope = enter(service, categories);
        PreparedStatement statement = connection(service).prepareStatement(sql)) {
      for (Object value : values) {
        statement.setObject(1, value);
        statement.addBatch();
      }
      return statement.executeBatch();
    }
  }

  /** Takes locks past the guard, and holds them until the connection is closed. */
  Connection lock(String sql) throws SQLException {
    Connection holder = operatorFor(sql);
    holder.setAutoCommit(false);
    run(holder, sql);
    return holder;
  }

  <T> Future<T> inBackground(Callable<T> work) {
    return threads.submit(work);
  }

  /** Starts work, and returns once it waits for a lock. */
  <T> Future<T> waiting(Callable<T> work) {
    return waitingFor("%", work);
  }

  /** The same for one type of lock, as {@code pg_locks} names it. */
  <T> Future<T> waitingFor(String type, Callable<T> work) {
    Future<T> result = inBackground(work);
    // A write that commits by itself soon gives a row's lock up, and then waits in a transaction.
    String waits =
        "SELECT 1 FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted"
            + " AND (query !~* '^(INSERT|UPDATE|DELETE|WITH)' OR waitstart < now() - interval '0.2 s')"
            + (" AND locktype LIKE '" + type + "'");
    patiently().until(() -> !admin(waits).isEmpty());
    return result;
  }

  static ConditionFactory patiently() {
    return Awaitility.await().atMost(Duration.ofMinutes(1));
  }

  /** The label under which one key of a table is read. */
  List<String> labelOf(String table, Object key) throws SQLException {
    return ask("app", "SELECT id FROM " + table + " WHERE id = ?", key).label();
  }

  List<String> zoneLabel() {
    return mesh.policy().categories(Zone.current().label());
  }

  @Override
  public void close() throws SQLException {
    threads.shutdownNow();
    reconnect();
    sources.values().forEach(GuardedDataSource::close);
    mesh.close();
  }
}
