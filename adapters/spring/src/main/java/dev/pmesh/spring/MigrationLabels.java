package dev.pmesh.spring;

import com.google.common.collect.Maps;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.Loader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.sql.DataSource;
import org.flywaydb.core.api.MigrationInfo;
import org.flywaydb.core.api.callback.BaseCallback;
import org.flywaydb.core.api.callback.Context;
import org.flywaydb.core.api.callback.Event;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.core.env.Environment;

/** Declares labels for one migration's writes, for as long as it runs. */
final class MigrationLabels extends BaseCallback {
  private final DataSource operator;
  private final Enforcer enforcer;
  private final Map<String, Map<String, List<String>>> declared;
  private @Nullable Connection declaring;

  /** The categories by a migration's version or description, and then by table. */
  record Properties(@Nullable Map<String, Map<String, List<String>>> migrations) {}

  MigrationLabels(DataSource operator, Enforcer enforcer, Environment environment) {
    this.operator = operator;
    this.enforcer = enforcer;
    Properties given = Binder.get(environment).bindOrCreate("pmesh", Properties.class);
    this.declared = Objects.requireNonNullElse(given.migrations, Map.of());
  }

  @Override
  public void handle(Event event, Context context) {
    try {
      if (event == Event.BEFORE_EACH_MIGRATE) {
        declare(context.getMigrationInfo(), context.getConnection());
      } else if (declaring != null
          && (event == Event.AFTER_EACH_MIGRATE || event == Event.AFTER_EACH_MIGRATE_ERROR)) {
        declaring.close();
        declaring = null;
        if (event == Event.AFTER_EACH_MIGRATE) {
          Loader.dismiss(context.getConnection());
        }
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot declare pmesh.migrations: " + e.getMessage(), e);
    }
  }

  private void declare(MigrationInfo migration, Connection migrating) throws SQLException {
    Map<String, List<String>> tables =
        declared.get(Objects.toString(migration.getVersion(), migration.getDescription()));
    if (tables == null) {
      return;
    }
    declaring = operator.getConnection();
    Loader loader = new Loader(declaring, enforcer);
    // The rows of the others get their table's source when it is enrolled.
    Map<String, List<String>> enrolled = Maps.filterKeys(tables, loader.tables()::contains);
    if (!enrolled.isEmpty()) {
      loader.declare(Maps.transformValues(enrolled, enforcer.gate().policy()::label));
      loader.admit(migrating);
    }
  }
}
