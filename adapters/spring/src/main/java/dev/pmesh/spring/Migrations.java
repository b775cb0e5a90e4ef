package dev.pmesh.spring;

import com.google.common.collect.Maps;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Loader;
import dev.pmesh.jdbc.OperatorSessions;
import dev.pmesh.jdbc.Roles;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.core.env.Environment;

/**
 * One tool's migrations. They run as an operator, since a guard runs no DDL, and write rows under
 * the labels that {@code pmesh.migrations} declares. New tables are enrolled afterwards.
 */
final class Migrations {
  private static final String EVERY_TABLE = "*";

  final OperatorSessions sessions;
  private final PGSimpleDataSource operator;
  private final Environment environment;
  private final Enforcer enforcer;
  private final Map<String, Map<String, List<String>>> declared;
  private @Nullable Declaration running;

  /** The categories by a migration's name, and then by table. */
  record Properties(@Nullable Map<String, Map<String, List<String>>> migrations) {}

  private record Declaration(Connection connection, Loader loader) {}

  Migrations(PGSimpleDataSource operator, Environment environment, Enforcer enforcer) {
    this.operator = operator;
    this.sessions = new OperatorSessions(operator);
    this.environment = environment;
    this.enforcer = enforcer;
    Properties given = Binder.get(environment).bindOrCreate("pmesh", Properties.class);
    this.declared = Objects.requireNonNullElse(given.migrations, Map.of());
  }

  /** Call before each. It ends the one before, which has been committed by then. */
  void begin(String migration) {
    end();
    Map<String, List<String>> tables = declared.get(migration);
    if (tables == null) {
      return;
    }
    try {
      Connection connection = sessions.dataSource().getConnection();
      Loader loader = new Loader(connection, enforcer);
      running = new Declaration(connection, loader);
      // The rows of the others get their table's source when it is enrolled.
      Map<String, List<String>> enrolled = new HashMap<>();
      loader
          .tables()
          .forEach(
              name ->
                  enrolled.computeIfAbsent(
                      name, table -> tables.getOrDefault(table, tables.get(EVERY_TABLE))));
      if (!enrolled.isEmpty()) {
        loader.declare(Maps.transformValues(enrolled, enforcer.gate().policy()::label));
        sessions.writeUnder(loader.declaration());
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot declare pmesh.migrations: " + e.getMessage(), e);
    }
  }

  /** Call after the last, also if it failed. */
  void end() {
    Declaration last = running;
    running = null;
    sessions.writeUnder("");
    if (last != null) {
      try (Connection closing = last.connection) {
        last.loader.end();
      } catch (SQLException e) {
        throw new IllegalStateException("cannot end pmesh.migrations: " + e.getMessage(), e);
      } catch (RefusedException e) {
        throw new IllegalStateException(
            "the migrations that have committed stand, but until a service next writes, a rollback"
                + " of them can pass for a crash, so start again: "
                + e.getMessage(),
            e);
      }
    }
  }

  /** Call once all have succeeded. */
  void enrol() {
    end();
    String database =
        Objects.requireNonNullElse(Settings.of(environment).database(), enforcer.service());
    Gate gate = enforcer.gate();
    try (Connection connection = sessions.dataSource().getConnection()) {
      Enrolment.enrol(
          connection,
          database,
          sessions.dataSource()::getConnection,
          gate.registry(),
          gate.policy());
      String login = new Logins(environment).byUrl().map(PGSimpleDataSource::getUser).orElse(null);
      if (login != null && !login.equals(operator.getUser())) {
        Roles.admitLogin(connection, login);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(
          "cannot enrol the tables under the name "
              + database
              + ", which pmesh.database sets: "
              + e.getMessage(),
          e);
    }
  }
}
