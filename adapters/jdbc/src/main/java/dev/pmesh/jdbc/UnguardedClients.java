package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import javax.sql.DataSource;

/** Tries to read and write labelled tables as a client with no guard would. It changes no row. */
final class UnguardedClients {
  private static final String KINDS = Queries.resource(UnguardedClients.class, "kinds.sql");
  private static final int NAMES_SHOWN = 5;

  /** No right, no such column in a view, and a view that takes no writes. */
  private static final List<String> TURNED_AWAY = List.of("42", "55000", "0A000");

  /** The server checks the rights of a statement that it only explains. */
  private static final List<Attempt> ATTEMPTS =
      List.of(
          new Attempt("read", "SELECT FROM %s LIMIT 0"),
          new Attempt("write", "EXPLAIN INSERT INTO %s DEFAULT VALUES"),
          new Attempt("write", "EXPLAIN UPDATE %s SET " + StoredLabel.COLUMN + " = DEFAULT"),
          new Attempt("write", "EXPLAIN DELETE FROM %s"));

  private record Attempt(String verb, String sql) {}

  private final Connection operator;
  private final List<String> tables;

  UnguardedClients(Connection operator) throws SQLException {
    this.operator = operator;
    this.tables = Queries.run(operator, KINDS);
  }

  /** One table or view for each owner and set of grants. */
  List<String> tables() {
    return tables;
  }

  /** Tries as each of some roles, which a superuser may become without their certificates. */
  Optional<String> problemAs(Collection<String> roles) throws SQLException {
    if (operator.getAutoCommit()) {
      // A pooler may else give the session to another in between.
      return Queries.inTransaction(operator, () -> problemAs(roles));
    }
    List<String> admitted = new ArrayList<>();
    String example = "";
    for (String role : roles) {
      Queries.run(operator, "SET SESSION AUTHORIZATION " + Sql.quote(role));
      try {
        Optional<String> done = firstSuccess(operator);
        if (done.isPresent()) {
          admitted.add(role);
          example = example.isEmpty() ? done.get() : example;
        }
      } finally {
        Queries.run(operator, "RESET SESSION AUTHORIZATION");
      }
    }
    if (admitted.isEmpty()) {
      return Optional.empty();
    }
    String names = String.join(", ", admitted.subList(0, Math.min(admitted.size(), NAMES_SHOWN)));
    int more = admitted.size() - NAMES_SHOWN;
    return Optional.of(problem(names + (more > 0 ? " and " + more + " more" : ""), example));
  }

  /** Tries through a client's own login, which also meets its role's default settings. */
  Optional<String> problemThrough(DataSource client) throws SQLException {
    try (Connection connection = client.getConnection()) {
      Optional<String> done = firstSuccess(connection);
      return done.isEmpty()
          ? done
          : Optional.of(problem(Queries.run(connection, "SELECT session_user").get(0), done.get()));
    } catch (SQLException e) {
      if (String.valueOf(e.getSQLState()).matches("28...|42501")) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static String problem(String who, String done) {
    return "a client with no guard can %s as %s: run 'pmesh sql enrol', and take away the role's own grants and settings"
        .formatted(done, who);
  }

  private Optional<String> firstSuccess(Connection client) throws SQLException {
    for (Attempt attempt : ATTEMPTS) {
      for (String table : tables) {
        if (succeeds(client, attempt.sql.formatted(table))) {
          return Optional.of(attempt.verb + " " + table);
        }
      }
    }
    return Optional.empty();
  }

  private static boolean succeeds(Connection client, String sql) throws SQLException {
    var before = client.getAutoCommit() ? null : client.setSavepoint();
    try {
      Queries.run(client, sql);
      return true;
    } catch (SQLException e) {
      if (TURNED_AWAY.stream().noneMatch(String.valueOf(e.getSQLState())::startsWith)) {
        throw e;
      }
      return false;
    } finally {
      if (before != null) {
        client.rollback(before);
      }
    }
  }
}
