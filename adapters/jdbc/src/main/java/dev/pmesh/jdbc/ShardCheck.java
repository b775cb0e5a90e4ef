package dev.pmesh.jdbc;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.failover.ShardDataSource;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.RestoreToken;
import dev.pmesh.jdbc.internal.store.Servers;
import dev.pmesh.jdbc.internal.store.Standing;
import dev.pmesh.policy.Policy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Finds the server of a database that guards take for its primary, and changes nothing. The driver
 * alone takes the first that calls itself one, as a replaced or an empty server does too.
 */
public final class ShardCheck {
  private static final int LOGIN_SECONDS = 10;
  private static final int ANSWER_SECONDS = 30;

  private static final String LOOK =
      """
      SELECT pg_is_in_recovery(), system_identifier, EXISTS (%s),
        CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
          ELSE pg_current_wal_insert_lsn() END - '0/0',
        EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')
      FROM pg_control_system()"""
          .formatted(DatabaseCheck.ANY_TABLE);

  private final PGSimpleDataSource all;
  private final @Nullable Registry registry;
  private final List<Server> answered = new ArrayList<>();
  private final List<String> remarks = new ArrayList<>();
  private final Server primary;

  /**
   * One server's answers.
   *
   * @param system the same in all copies of one database
   * @param position how far its log goes
   */
  private record Server(
      PGSimpleDataSource source,
      boolean standby,
      long system,
      boolean hasTables,
      long position,
      boolean streaming) {
    String address() {
      return source.getServerNames()[0] + ":" + source.getPortNumbers()[0];
    }
  }

  /**
   * Asks every server.
   *
   * @param operator leads to all of a database's servers, as an operator
   * @param registry the control plane's, without which only a sole primary can be chosen
   * @throws SQLException with the cause and the cure, unless exactly one can be the primary
   */
  public ShardCheck(PGSimpleDataSource operator, @Nullable Registry registry) throws SQLException {
    this.all = operator;
    this.registry = registry;
    if (operator instanceof ShardDataSource shard) {
      Server first = look(shard, shard);
      if (shard.followsKeepers()) {
        answered.add(first);
      }
    }
    if (answered.isEmpty()) {
      askEach();
    }
    this.primary = choose();
  }

  /** Leads to the primary. */
  public DataSource primary() {
    return primary.source;
  }

  /** The same server, for a source with other settings or credentials. */
  public DataSource primary(PGSimpleDataSource other) {
    if (primary.source instanceof ShardDataSource) {
      return other;
    }
    PGSimpleDataSource one = Servers.copy(other, 0, 1);
    one.setServerNames(primary.source.getServerNames());
    one.setPortNumbers(primary.source.getPortNumbers());
    return one;
  }

  /**
   * One sentence for each server that is out of place, for half an enrolment, and for a due vouch.
   */
  public List<String> problems() throws SQLException {
    List<String> problems = new ArrayList<>(remarks);
    List<DataSource> standbys = new ArrayList<>();
    for (Server other : answered) {
      if (!other.standby) {
        continue;
      }
      standbys.add(other.source);
      if (other.system != primary.system
          || (!other.streaming && other.position > primary.position)) {
        problems.add(
            ("the standby %s has data that the primary lacks, perhaps the only copy: promote it in"
                    + " the primary's place, or save its data before you rebuild it")
                .formatted(other.address()));
      }
    }
    if (isHalfEnrolled()) {
      problems.add(
          "guards refuse it, as its enrolment is not whole: finish its restore, or run"
              + " 'pmesh sql enrol' or 'pmesh sql unenrol' again");
    }
    Standing standing = standing(primary, standbys);
    if (standing != Standing.SOUND) {
      problems.add("it " + standing.words());
    }
    return problems;
  }

  private boolean isHalfEnrolled() throws SQLException {
    try (Connection connection = primary.source.getConnection()) {
      Access access = Access.on(connection);
      return Installation.name(access).isPresent()
          && !Installation.awaitsMigration(access)
          && !Installation.isWhole(access);
    }
  }

  private Server choose() throws SQLException {
    List<Server> candidates = new ArrayList<>();
    for (Server server : answered) {
      if (!server.standby && !isEmptyBesideData(server) && !isReplaced(server)) {
        candidates.add(server);
      }
    }
    if (candidates.size() > 1) {
      throw new SQLException(
          candidates.stream().map(Server::address).collect(Collectors.joining(" and "))
              + " each call themselves the primary, and the control plane does not say which is:"
              + " stop the one that was replaced, or name the other with --server",
          "55000");
    }
    if (candidates.isEmpty()) {
      throw remarks.isEmpty()
          ? new SQLException("only standbys answer: start the primary, or promote one", "08001")
          : new SQLException(String.join("; ", remarks), "55000");
    }
    return candidates.get(0);
  }

  private boolean isEmptyBesideData(Server server) {
    for (Server other : answered) {
      if (!server.hasTables && other.hasTables && other.system != server.system) {
        remarks.add(
            ("%1$s is a new, empty database, and %2$s has the data: stop %1$s, make %2$s the"
                    + " primary, and have %1$s follow it from an empty folder")
                .formatted(server.address(), other.address()));
        return true;
      }
    }
    return false;
  }

  private boolean isReplaced(Server server) {
    try {
      if (standing(server, null) != Standing.REPLACED) {
        return false;
      }
    } catch (SQLException | RefusedException unknown) {
      return false;
    }
    remarks.add(server.address() + " was replaced: the database " + Standing.REPLACED.words());
    return true;
  }

  /** Without standbys to ask, it does not look into a crash. */
  private Standing standing(Server server, @Nullable List<DataSource> standbys)
      throws SQLException {
    try (Connection connection = server.source.getConnection()) {
      Access access = Access.on(connection);
      String name = Installation.name(access).orElse(null);
      if (name == null || registry == null) {
        return Standing.SOUND;
      }
      RestoreToken token = new RestoreToken(new Control(registry, () -> Policy.EMPTY), name);
      return standbys == null ? token.standing(access) : token.standing(access, standbys);
    }
  }

  private void askEach() throws SQLException {
    List<SQLException> failures = new ArrayList<>();
    List<CompletableFuture<Server>> answers =
        IntStream.range(0, all.getServerNames().length).mapToObj(this::ask).toList();
    for (CompletableFuture<Server> answer : answers) {
      Throwable failure = answer.handle((server, thrown) -> thrown).join();
      if (failure instanceof SQLException unreachable) {
        failures.add(unreachable);
      } else {
        answered.add(answer.join());
      }
    }
    if (answered.isEmpty()) {
      throw failures.get(0);
    }
  }

  /** On a thread of its own, so that servers which are frozen cost one wait together. */
  private CompletableFuture<Server> ask(int index) {
    PGSimpleDataSource one = Servers.copy(all, index, 1);
    one.setTargetServerType("any");
    PGSimpleDataSource hurried = Servers.copy(one, 0, 1);
    hurried.setLoginTimeout(LOGIN_SECONDS);
    hurried.setSocketTimeout(ANSWER_SECONDS);
    CompletableFuture<Server> answer = new CompletableFuture<>();
    Runnable asking =
        () -> {
          try {
            answer.complete(look(hurried, one));
          } catch (SQLException | RuntimeException e) {
            answer.completeExceptionally(e);
          }
        };
    new Thread(asking, "pmesh-shard-check").start();
    return answer;
  }

  private static Server look(DataSource through, PGSimpleDataSource source) throws SQLException {
    try (Connection connection = through.getConnection()) {
      return Queries.list(
              connection,
              LOOK,
              row ->
                  new Server(
                      source,
                      row.getBoolean(1),
                      row.getLong(2),
                      row.getBoolean(3),
                      row.getLong(4),
                      row.getBoolean(5)))
          .get(0);
    }
  }
}
