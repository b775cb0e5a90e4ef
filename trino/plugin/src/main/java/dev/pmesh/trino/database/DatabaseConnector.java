package dev.pmesh.trino.database;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.base.Preconditions;
import dev.pmesh.trino.query.Engine;
import io.trino.spi.HostAddress;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.FixedSplitSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.transaction.IsolationLevel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Reads an enrolled database through the guard. Its scans run on the coordinator, where the labels
 * of their rows join the query's before any row moves on.
 */
public final class DatabaseConnector implements Connector {
  /**
   * Takes {@code pmesh.database}, the enrolment's name, and {@code pmesh.servers} or {@code
   * pmesh.url}.
   */
  public record Factory(Supplier<Engine> engine) implements ConnectorFactory {
    @Override
    public String getName() {
      return "pmesh_postgresql";
    }

    @Override
    public Connector create(String catalog, Map<String, String> config, ConnectorContext context) {
      Set<String> keys = config.keySet();
      Preconditions.checkArgument(
          keys.equals(Set.of("pmesh.database", "pmesh.servers"))
              || keys.equals(Set.of("pmesh.database", "pmesh.url")),
          "the catalog %s takes pmesh.database, and either pmesh.servers or pmesh.url",
          catalog);
      return new DatabaseConnector(
          new Database(catalog, config, engine), context.getCurrentNode().getHostAndPort());
    }
  }

  /** There is no transaction across scans. */
  public enum Transaction implements ConnectorTransactionHandle {
    NONE
  }

  /** A whole scan. */
  public record Split(HostAddress coordinator) implements ConnectorSplit {
    @Override
    @JsonIgnore
    public boolean isRemotelyAccessible() {
      return false;
    }

    @Override
    @JsonIgnore
    public List<HostAddress> getAddresses() {
      return List.of(coordinator);
    }

    @Override
    @JsonIgnore
    public long getRetainedSizeInBytes() {
      return coordinator.getRetainedSizeInBytes();
    }
  }

  private final Database database;
  private final HostAddress self;

  private DatabaseConnector(Database database, HostAddress self) {
    this.database = database;
    this.self = self;
  }

  @Override
  public ConnectorTransactionHandle beginTransaction(
      IsolationLevel level, boolean readOnly, boolean autoCommit) {
    IsolationLevel.checkConnectorSupports(IsolationLevel.READ_COMMITTED, level);
    return Transaction.NONE;
  }

  @Override
  public ConnectorMetadata getMetadata(
      ConnectorSession session, ConnectorTransactionHandle transaction) {
    return new DatabaseMetadata(database);
  }

  @Override
  public ConnectorSplitManager getSplitManager() {
    return new ConnectorSplitManager() {
      /** Trino asks for all tables' splits before it starts a task. */
      @Override
      public ConnectorSplitSource getSplits(
          ConnectorTransactionHandle transaction,
          ConnectorSession session,
          ConnectorTableHandle handle,
          Set<ColumnHandle> dynamicFilterColumns,
          Constraint constraint) {
        Scan scan = (Scan) handle;
        database.table(session, scan.table()).probe(scan);
        return new FixedSplitSource(new Split(self));
      }
    };
  }

  @Override
  public ConnectorPageSourceProvider getPageSourceProvider() {
    return new ConnectorPageSourceProvider() {
      @Override
      public ConnectorPageSource createPageSource(
          ConnectorTransactionHandle transaction,
          ConnectorSession session,
          ConnectorSplit split,
          ConnectorTableHandle handle,
          Optional<ConnectorTableCredentials> credentials,
          List<ColumnHandle> columns,
          DynamicFilter dynamicFilter,
          MemoryContext memory) {
        Scan scan = (Scan) handle;
        return new GuardedRows(
            database.table(session, scan.table()),
            scan,
            columns.stream().map(Column.class::cast).toList());
      }
    };
  }

  @Override
  public void shutdown() {
    database.close();
  }
}
