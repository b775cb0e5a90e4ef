package dev.pmesh.trino.lake;

import com.google.inject.multibindings.MapBinder;
import dev.pmesh.trino.query.Engine;
import dev.pmesh.trino.query.Overlay;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystemFactory;
import io.trino.plugin.iceberg.IcebergConnectorFactory;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorPageSinkProvider;
import io.trino.spi.connector.ConnectorPageSourceProviderFactory;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.Constraint;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Trino's Iceberg connector, with labels on what it reads and writes. */
public final class LakeConnector implements Connector {
  /**
   * Takes Iceberg's settings, and {@code pmesh.labels}: a folder in the lake's storage. With {@code
   * pmesh.folder}, {@code local:///} is that local folder.
   */
  public record Factory(Supplier<Engine> engine, ScreenClient screens, Consumer<Lake> served)
      implements ConnectorFactory {
    @Override
    public String getName() {
      return "pmesh_lake";
    }

    @Override
    public Connector create(String catalog, Map<String, String> config, ConnectorContext context) {
      Map<String, String> settings = new HashMap<>(config);
      String folder = settings.remove("pmesh.folder");
      String labels = settings.remove("pmesh.labels");
      if (labels == null) {
        throw new IllegalArgumentException(
            "the catalog " + catalog + " lacks the key pmesh.labels");
      }
      Lake lake = new Lake(catalog, engine, context.getTypeManager(), Location.of(labels));
      Connector stock =
          IcebergConnectorFactory.createConnector(
              catalog,
              settings,
              context,
              binder -> {
                binder.requestInjection(lake);
                if (folder != null) {
                  MapBinder.newMapBinder(binder, String.class, TrinoFileSystemFactory.class)
                      .addBinding("local")
                      .toInstance(DurableFiles.in(Path.of(folder)));
                }
              },
              Optional.empty());
      served.accept(lake);
      if (context.getCurrentNode().isCoordinator()) {
        engine.get().setLake(catalog);
      }
      return Overlay.of(Connector.class, stock, new LakeConnector(stock, lake, screens));
    }
  }

  private final Connector stock;
  private final Lake lake;
  private final ScreenClient screens;

  private LakeConnector(Connector stock, Lake lake, ScreenClient screens) {
    this.stock = stock;
    this.lake = lake;
    this.screens = screens;
  }

  @Override
  public ConnectorMetadata getMetadata(
      ConnectorSession session, ConnectorTransactionHandle transaction) {
    ConnectorMetadata metadata = stock.getMetadata(session, transaction);
    Lookups lookups = new Lookups(lake, transaction);
    ConnectorMetadata reading =
        Overlay.of(ConnectorMetadata.class, metadata, new LakeReads(metadata, lake, lookups));
    ConnectorMetadata writing =
        Overlay.of(ConnectorMetadata.class, reading, new LakeWrites(metadata, lake, lookups));
    return Overlay.of(
        ConnectorMetadata.class, writing, new LakeDefinitions(metadata, lake, lookups));
  }

  @Override
  public ConnectorSplitManager getSplitManager() {
    ConnectorSplitManager splits = stock.getSplitManager();
    return new ConnectorSplitManager() {
      @Override
      public ConnectorSplitSource getSplits(
          ConnectorTransactionHandle transaction,
          ConnectorSession session,
          ConnectorTableHandle handle,
          Set<ColumnHandle> dynamicFilterColumns,
          Constraint constraint) {
        IcebergTableHandle table = (IcebergTableHandle) handle;
        new Lookups(lake, transaction).requireChecked(session, table);
        // A condition that is tried on a partition's values could fail on a withdrawn member's.
        return splits.getSplits(
            transaction,
            session,
            handle,
            dynamicFilterColumns,
            MemberRows.filters(table) ? Constraint.alwaysTrue() : constraint);
      }
    };
  }

  @Override
  public ConnectorPageSourceProviderFactory getPageSourceProviderFactory() {
    ConnectorPageSourceProviderFactory pages = stock.getPageSourceProviderFactory();
    return () -> new MemberRows(pages.createPageSourceProvider(), screens, lake.types());
  }

  @Override
  public ConnectorPageSinkProvider getPageSinkProvider() {
    ConnectorPageSinkProvider sinks = stock.getPageSinkProvider();
    return Overlay.of(
        ConnectorPageSinkProvider.class, sinks, new ErasedRows(sinks, screens, lake.types()));
  }

  @Override
  public void shutdown() {
    stock.shutdown();
  }
}
