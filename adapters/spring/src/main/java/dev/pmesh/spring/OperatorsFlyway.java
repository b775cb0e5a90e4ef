package dev.pmesh.spring;

import com.google.common.collect.ObjectArrays;
import java.util.Objects;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.MigrationInfo;
import org.flywaydb.core.api.callback.BaseCallback;
import org.flywaydb.core.api.callback.Context;
import org.flywaydb.core.api.callback.Event;

/** Runs Flyway's {@link Migrations}, which go by their version or else their description. */
final class OperatorsFlyway extends BaseCallback {
  private static final String HISTORY = "flyway_schema_history";

  private final Migrations migrations;

  private OperatorsFlyway(Migrations migrations) {
    this.migrations = migrations;
  }

  static Object of(Object flyway, Migrations migrations) {
    var configuration = ((Flyway) flyway).getConfiguration();
    if (!configuration.getTable().equals(HISTORY)) {
      throw new IllegalStateException(
          "enrolment would take Flyway's history table: rename it to "
              + HISTORY
              + " and remove spring.flyway.table");
    }
    return Flyway.configure(configuration.getClassLoader())
        .configuration(configuration)
        .dataSource(migrations.sessions.dataSource())
        .callbacks(
            ObjectArrays.concat(configuration.getCallbacks(), new OperatorsFlyway(migrations)))
        .load();
  }

  @Override
  public boolean supports(Event event, Context context) {
    return event == Event.BEFORE_EACH_MIGRATE
        || event == Event.AFTER_MIGRATE
        || event == Event.AFTER_MIGRATE_ERROR;
  }

  @Override
  public void handle(Event event, Context context) {
    if (event == Event.BEFORE_EACH_MIGRATE) {
      MigrationInfo next = context.getMigrationInfo();
      migrations.begin(Objects.toString(next.getVersion(), next.getDescription()));
    } else if (event == Event.AFTER_MIGRATE) {
      migrations.enrol();
    } else {
      migrations.end();
    }
  }
}
