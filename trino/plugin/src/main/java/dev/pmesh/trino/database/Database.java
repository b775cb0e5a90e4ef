package dev.pmesh.trino.database;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.policy.Label;
import dev.pmesh.trino.query.Engine;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Refusals;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.TableNotFoundException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/** Guarded connections to one enrolled database. Only a coordinator opens any. */
final class Database implements AutoCloseable {
  private static final int CONNECTIONS = 48;
  private static final String[] KINDS = {"TABLE", "PARTITIONED TABLE", "VIEW"};

  interface Work<T> {
    T run() throws SQLException;
  }

  private final String catalog;
  private final String enrolment;
  private final Map<String, String> config;
  private final Supplier<Engine> engine;
  private @Nullable GuardedDataSource guard;
  private @Nullable HikariDataSource pool;

  Database(String catalog, Map<String, String> config, Supplier<Engine> engine) {
    this.catalog = catalog;
    this.enrolment = requireNonNull(config.get("pmesh.database"));
    this.config = config;
    this.engine = engine;
  }

  String enrolment() {
    return enrolment;
  }

  Boundary boundary() {
    return engine.get().boundary();
  }

  Connection connect() throws SQLException {
    return pool().getConnection();
  }

  private synchronized DataSource pool() {
    if (pool == null) {
      Enforcer enforcer = engine.get().enforcer();
      PGSimpleDataSource plain = new PGSimpleDataSource();
      if (config.containsKey("pmesh.url")) {
        Postgres.setUrl(plain, config.get("pmesh.url"));
      } else {
        plain =
            Postgres.dataSource(
                Splitter.on(',')
                    .trimResults()
                    .splitToList(requireNonNull(config.get("pmesh.servers"))),
                enforcer.credentials());
      }
      guard = new GuardedDataSource(enforcer, plain);
      HikariConfig settings = new HikariConfig();
      settings.setPoolName(catalog);
      settings.setDataSource(guard);
      settings.setMaximumPoolSize(CONNECTIONS);
      settings.setMinimumIdle(1);
      settings.setInitializationFailTimeout(-1);
      pool = new HikariDataSource(settings);
    }
    return pool;
  }

  /** Runs calls of the guard in a zone. */
  @CanIgnoreReturnValue
  static <T> T in(Zone zone, Work<T> work) {
    try (Scope bound = zone.bind();
        var loader = new ThreadContextClassLoader(Database.class.getClassLoader())) {
      return work.run();
    } catch (SQLException e) {
      throw new TrinoException(
          StandardErrorCode.GENERIC_USER_ERROR, "the database answered: " + e.getMessage(), e);
    }
  }

  /** The guard's lists have no label. */
  private <T> T list(Function<Connection, Work<T>> work) {
    Zone zone = boundary().open(Label.PUBLIC, catalog);
    try {
      return in(
          zone,
          () -> {
            try (Connection connection = connect()) {
              return work.apply(connection).run();
            }
          });
    } finally {
      zone.end();
    }
  }

  /** Trino has only names in lower case, so it cannot reach the others. */
  List<SchemaTableName> tables() {
    return list(
        connection ->
            () -> {
              List<SchemaTableName> tables = new ArrayList<>();
              try (ResultSet row = connection.getMetaData().getTables(null, null, null, KINDS)) {
                while (row.next()) {
                  nameIn(row).ifPresent(tables::add);
                }
              }
              return tables;
            });
  }

  private static Optional<SchemaTableName> nameIn(ResultSet row) throws SQLException {
    String schema = row.getString("TABLE_SCHEM");
    String table = row.getString("TABLE_NAME");
    return Optional.of(new SchemaTableName(schema, table))
        .filter(
            name ->
                name.getSchemaName().equals(schema)
                    && name.getTableName().equals(table)
                    && !schema.startsWith("pg_")
                    && !schema.equals("information_schema"));
  }

  ListMultimap<SchemaTableName, Column> columns(@Nullable String schema, @Nullable String table) {
    return list(
        connection ->
            () -> {
              ListMultimap<SchemaTableName, Column> columns = ArrayListMultimap.create();
              try (ResultSet row =
                  connection
                      .getMetaData()
                      .getColumns(null, pattern(schema), pattern(table), null)) {
                while (row.next()) {
                  Column column =
                      Column.of(
                          row.getString("COLUMN_NAME"),
                          row.getString("TYPE_NAME"),
                          row.getInt("COLUMN_SIZE"),
                          row.getInt("DECIMAL_DIGITS"));
                  nameIn(row).ifPresent(name -> columns.put(name, column));
                }
              }
              return columns;
            });
  }

  private boolean isView(SchemaTableName name) {
    return list(
        connection ->
            () -> {
              try (ResultSet row =
                  connection
                      .getMetaData()
                      .getTables(
                          null,
                          pattern(name.getSchemaName()),
                          pattern(name.getTableName()),
                          new String[] {"VIEW"})) {
                return row.next();
              }
            });
  }

  private static @Nullable String pattern(@Nullable String name) {
    return name == null ? null : name.replaceAll("[\\\\_%]", "\\\\$0");
  }

  @Nullable DatabaseTable find(ConnectorSession session, SchemaTableName name) {
    Query query = engine.get().query(session);
    CatalogSchemaTableName full = new CatalogSchemaTableName(catalog, name);
    if (query.find(full) instanceof DatabaseTable known) {
      return known;
    }
    List<Column> columns =
        query.checking(() -> columns(name.getSchemaName(), name.getTableName())).get(name);
    if (query.request().target().isPresent() && query.checking(() -> isView(name))) {
      throw Refusals.untraceable(
          "a copy of the view "
              + full
              + " would not follow its tables' sources. Copy from those tables");
    }
    return columns.isEmpty()
        ? null
        : query.source(
            full, DatabaseTable.class, () -> new DatabaseTable(this, query, name, columns));
  }

  DatabaseTable table(ConnectorSession session, SchemaTableName name) {
    DatabaseTable table = find(session, name);
    if (table == null) {
      throw new TableNotFoundException(name);
    }
    return table;
  }

  @Override
  public synchronized void close() {
    try (GuardedDataSource last = guard) {
      if (pool != null) {
        pool.close();
      }
    }
  }
}
