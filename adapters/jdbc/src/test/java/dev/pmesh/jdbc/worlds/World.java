package dev.pmesh.jdbc.worlds;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Fixtures;
import dev.pmesh.jdbc.GuardedConnection;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Server;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.worlds.Answer.Kind;
import dev.pmesh.jdbc.worlds.Call.Trait;
import dev.pmesh.jdbc.worlds.Scene.Actor;
import dev.pmesh.jdbc.worlds.Scene.Client;
import dev.pmesh.jdbc.worlds.Scene.Mode;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.postgresql.ds.PGSimpleDataSource;

/** An enrolled database with its clients, and a plain twin that gets whatever the guard lets by. */
final class World implements AutoCloseable {
  /** Stands for the condition that a row's stored label lacks the secret. */
  static final String IS_PERMITTED = "<permitted>";

  private static final String SECRET = "religion";
  private static final AtomicInteger DATABASES = new AtomicInteger();

  private final Server server;
  private final TestMesh mesh;
  private final String name = "world" + DATABASES.incrementAndGet();
  private final Map<String, GuardedDataSource> guards = new HashMap<>();
  private final Map<Client, Connection> guarded = new EnumMap<>(Client.class);
  private final Map<Client, Connection> twins = new EnumMap<>(Client.class);
  private final Map<Client, Integer> isolations = new EnumMap<>(Client.class);

  /** In the enrolled database, and in the twin. */
  private final List<Connection> operators = new ArrayList<>();

  World(Server server, TestMesh mesh) throws SQLException {
    this.server = server;
    this.mesh = mesh;
    for (String database : databases()) {
      administer("CREATE DATABASE " + database);
      operators.add(unguarded(database));
    }
    operate(
        "SET lock_timeout = 0; SET statement_timeout = 0; SET pmesh.operator = on;"
            + Schema.SHARED);
    synchronized (server) {
      Fixtures.enrol(operators.get(0), name, "SELECT", mesh.policy());
    }
    for (Client client : Client.values()) {
      GuardedDataSource guard =
          guards.computeIfAbsent(
              client.service,
              service ->
                  new GuardedDataSource(
                      mesh.enforcer(service), source(name, Role.SERVICE, service)));
      guarded.put(client, guard.getConnection());
      twins.put(client, unguarded(databases().get(1)));
    }
  }

  Connection twinOperator() {
    return operators.get(1);
  }

  void reset(String script) throws SQLException {
    operate(Schema.DROP_ALL + script);
    // These are new tables, which would else be taken for the last scene's, back from a dump.
    execute(operators.get(0), "SELECT pmesh.catch_up('{}'); DELETE FROM pmesh.absent");
    Enrolment.enrol(operators.get(0), name);
  }

  /** Runs SQL past the guard, in both databases. */
  void operate(String sql) throws SQLException {
    for (Connection operator : operators) {
      execute(operator, sql);
    }
  }

  /** Runs a call through the guard, in a new zone. */
  Answer ask(Actor actor, boolean secret, Call call) throws SQLException {
    try (Scope scope = secret ? enter(actor.client(), SECRET) : enter(actor.client())) {
      configure(actor);
      return Answer.of(call, guarded.get(actor.client()), () -> {}, this::holdsSecret);
    }
  }

  /** Reads the first row in one open zone, and after the interlude the rest in another. */
  Answer askAround(Actor actor, Call call, Call.Interlude interlude) throws SQLException {
    Deque<Scope> scope = new ArrayDeque<>(List.of(enter(actor.client())));
    AtomicBoolean secret = new AtomicBoolean();
    Call.Interlude between =
        () -> {
          secret.set(holdsSecret());
          scope.pop().close();
          try {
            interlude.run();
          } finally {
            scope.push(enter(actor.client()));
          }
        };
    try {
      configure(actor);
      return Answer.of(
          call, guarded.get(actor.client()), between, () -> secret.get() || holdsSecret());
    } finally {
      scope.pop().close();
    }
  }

  private Scope enter(Client client, String... categories) {
    return mesh.enforcer(client.service).enter("job", mesh.label(categories));
  }

  private boolean holdsSecret() {
    return mesh.policy().categories(Zone.current().label()).contains(SECRET);
  }

  /** Runs a call without the guard. A write that commits by itself is undone unless it is kept. */
  Answer askPlain(Actor actor, Call call, boolean kept) throws SQLException {
    if (!actor.permittedRows().isEmpty() && !call.endsTransaction()) {
      String label = StoredLabel.text(mesh.label(SECRET));
      String with =
          actor.permittedRows().replace(IS_PERMITTED, "strpos(pmesh_label, '" + label + "') = 0");
      Call filtered = call.withSql(with + "SELECT * FROM (" + call.sql() + ") q");
      return Answer.plain(filtered, operators.get(0));
    }
    Connection twin = twins.get(actor.client());
    boolean wraps =
        actor.mode() == Mode.AUTO_COMMIT && (call.is(Trait.WRITES) || call.is(Trait.CREATES_TABLE));
    twin.setAutoCommit(actor.mode() == Mode.AUTO_COMMIT && !wraps);
    Answer answer = Answer.plain(call, twin);
    if (wraps) {
      if (answer.is(Kind.ANSWERED)) {
        // A deferred constraint fails at the commit.
        Call check = kept ? Call.COMMIT : Call.of("SET CONSTRAINTS ALL IMMEDIATE");
        Answer end = Answer.plain(check, twin);
        answer = end.is(Kind.ANSWERED) ? answer : end;
      }
      twin.rollback();
    }
    return answer;
  }

  /** In an open zone, since one with the secret would label the rows that it takes back. */
  void rollBack(Client client) throws SQLException {
    try (Scope scope = enter(client)) {
      for (Connection connection : List.of(guarded.get(client), twins.get(client))) {
        if (!connection.getAutoCommit()) {
          connection.rollback();
        }
      }
    }
  }

  private void configure(Actor actor) throws SQLException {
    Connection connection = guarded.get(actor.client());
    connection.setAutoCommit(actor.mode() == Mode.AUTO_COMMIT);
    connection
        .unwrap(GuardedConnection.class)
        .setPermittedRowsOnly(!actor.permittedRows().isEmpty());
    Integer isolation = actor.mode().isolation;
    if (!isolation.equals(isolations.put(actor.client(), isolation))) {
      connection.setTransactionIsolation(isolation);
      // The twin needs the same snapshots, and no failures of its own.
      twins
          .get(actor.client())
          .setTransactionIsolation(Math.min(isolation, Connection.TRANSACTION_REPEATABLE_READ));
    }
  }

  private List<String> databases() {
    return List.of(name, name + "_plain");
  }

  private PGSimpleDataSource source(String database, Role role, String who) {
    PGSimpleDataSource source = server.plain(database, role, who);
    // The driver prints other types differently once it has prepared a statement.
    source.setBinaryTransfer(false);
    source.setBinaryTransferDisable("POINT");
    source.setBinaryTransferEnable("INT2,INT4,INT8,UUID");
    return source;
  }

  private Connection unguarded(String database) throws SQLException {
    PGSimpleDataSource source = source(database, Role.OPERATOR, "ops");
    // A prepared statement would keep its parameters' types from an earlier schema.
    source.setPrepareThreshold(0);
    return source.getConnection();
  }

  private void administer(String sql) throws SQLException {
    try (Connection operator = unguarded("pmesh")) {
      execute(operator, "SET lock_timeout = 0; SET statement_timeout = 0");
      execute(operator, sql);
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    for (Iterable<Connection> some : List.of(guarded.values(), twins.values(), operators)) {
      for (Connection connection : some) {
        connection.close();
      }
    }
    guards.values().forEach(GuardedDataSource::close);
    for (String database : databases()) {
      administer("DROP DATABASE " + database + " WITH (FORCE)");
    }
  }
}
