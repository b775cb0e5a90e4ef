package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.callback.BaseCallback;
import org.flywaydb.core.api.callback.Callback;
import org.flywaydb.core.api.callback.Context;
import org.flywaydb.core.api.callback.Event;
import org.springframework.core.env.Environment;

/**
 * Has Flyway migrate as an operator, since a guard runs no DDL, and then enrols new tables. A
 * migration writes rows under the labels that {@code pmesh.migrations} declares for it.
 */
final class OperatorsFlyway extends BaseCallback {
  private static final String HISTORY = "flyway_schema_history";

  private final DataSource operator;
  private final String database;
  private final Gate gate;

  private OperatorsFlyway(DataSource operator, String database, Gate gate) {
    this.operator = operator;
    this.database = database;
    this.gate = gate;
  }

  static Flyway of(Flyway stock, Environment environment, Supplier<Enforcer> enforcer) {
    var configuration = stock.getConfiguration();
    Settings settings = Settings.of(environment);
    String folder = settings.operator();
    if (folder == null) {
      throw new IllegalStateException(
          "Flyway cannot change the schema through the guard: set pmesh.operator to the folder of"
              + " an operator's certificate, or migrate in a step of its own and set"
              + " spring.flyway.enabled=false");
    }
    if (!configuration.getTable().equals(HISTORY)) {
      throw new IllegalStateException(
          "enrolment would take Flyway's history table: rename it to "
              + HISTORY
              + " and remove spring.flyway.table");
    }
    DataSource operator =
        Postgres.dataSource(
            Settings.require(settings.postgres(), "postgres"), Credentials.load(Path.of(folder)));
    List<Callback> callbacks = new ArrayList<>(List.of(configuration.getCallbacks()));
    String service = enforcer.get().service();
    callbacks.add(new MigrationLabels(operator, enforcer.get(), environment));
    callbacks.add(
        new OperatorsFlyway(
            operator,
            Objects.requireNonNullElse(settings.database(), service),
            enforcer.get().gate()));
    return Flyway.configure(configuration.getClassLoader())
        .configuration(configuration)
        .dataSource(operator)
        .callbacks(callbacks.toArray(Callback[]::new))
        .load();
  }

  @Override
  public boolean supports(Event event, Context context) {
    return event == Event.AFTER_MIGRATE;
  }

  @Override
  public void handle(Event event, Context context) {
    try (Connection connection = operator.getConnection()) {
      Enrolment.enrol(
          connection, database, operator::getConnection, gate.registry(), gate.policy());
    } catch (SQLException e) {
      throw new IllegalStateException(
          "cannot enrol the tables under the name " + database + ", which pmesh.database sets", e);
    }
  }
}
