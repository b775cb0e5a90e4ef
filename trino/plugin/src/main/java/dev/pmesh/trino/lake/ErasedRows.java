package dev.pmesh.trino.lake;

import dev.pmesh.trino.query.MemberFilter;
import dev.pmesh.trino.query.Overlay;
import io.airlift.slice.Slice;
import io.trino.plugin.iceberg.IcebergMergeTableHandle;
import io.trino.plugin.iceberg.IcebergWritableTableHandle;
import io.trino.plugin.iceberg.TypeConverter;
import io.trino.spi.Page;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ConnectorInsertTableHandle;
import io.trino.spi.connector.ConnectorMergeSink;
import io.trino.spi.connector.ConnectorMergeTableHandle;
import io.trino.spi.connector.ConnectorOutputTableHandle;
import io.trino.spi.connector.ConnectorPageSink;
import io.trino.spi.connector.ConnectorPageSinkId;
import io.trino.spi.connector.ConnectorPageSinkProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeManager;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Fails a write that would give an erased member a row, on the worker and before that row is in a
 * file.
 */
record ErasedRows(ConnectorPageSinkProvider stock, ScreenClient screens, TypeManager types)
    implements ConnectorPageSinkProvider {
  /**
   * The same handle, for a table whose field names the member. The filter admits those who are
   * erased.
   */
  static IcebergWritableTableHandle checked(
      IcebergWritableTableHandle table, String screen, int member) {
    return new IcebergWritableTableHandle(
        table.name(),
        table.schemaAsJson(),
        table.partitionsSpecsAsJson(),
        table.partitionSpecId(),
        table.sortFields(),
        table.sortOrderId(),
        table.partitionColumns(),
        table.outputPath(),
        table.fileFormat(),
        MemberRows.with(table.storageProperties(), screen, member));
  }

  /** A page begins with the table's columns. Those of a row that is deleted are null. */
  private Consumer<Page> check(IcebergWritableTableHandle table) {
    String screen = table.storageProperties().get(MemberRows.SCREEN);
    if (screen == null) {
      return page -> {};
    }
    MemberFilter erased = screens.get(screen);
    var schema = SchemaParser.fromJson(table.schemaAsJson());
    NestedField member =
        schema.findField(Integer.parseInt(table.storageProperties().get(MemberRows.FIELD)));
    int channel = schema.columns().indexOf(member);
    Type type = TypeConverter.toTrinoType(member.type(), types);
    return page -> {
      Block ids = page.getBlock(channel);
      for (int row = 0; row < ids.getPositionCount(); row++) {
        if (MemberRows.admits(erased, type, ids, row)) {
          throw new TrinoException(
              StandardErrorCode.CONSTRAINT_VIOLATION,
              "refused: a row for " + table.name() + " is an erased member's");
        }
      }
    };
  }

  private ConnectorPageSink guard(ConnectorPageSink sink, IcebergWritableTableHandle table) {
    return table.storageProperties().containsKey(MemberRows.SCREEN)
        ? Overlay.of(ConnectorPageSink.class, sink, new Sink(sink, check(table)))
        : sink;
  }

  @Override
  public ConnectorPageSink createPageSink(
      ConnectorTransactionHandle transaction,
      ConnectorSession session,
      ConnectorOutputTableHandle table,
      Optional<ConnectorTableCredentials> credentials,
      ConnectorPageSinkId id) {
    return guard(
        stock.createPageSink(transaction, session, table, credentials, id),
        (IcebergWritableTableHandle) table);
  }

  @Override
  public ConnectorPageSink createPageSink(
      ConnectorTransactionHandle transaction,
      ConnectorSession session,
      ConnectorInsertTableHandle table,
      Optional<ConnectorTableCredentials> credentials,
      ConnectorPageSinkId id) {
    return guard(
        stock.createPageSink(transaction, session, table, credentials, id),
        (IcebergWritableTableHandle) table);
  }

  @Override
  public ConnectorMergeSink createMergeSink(
      ConnectorTransactionHandle transaction,
      ConnectorSession session,
      ConnectorMergeTableHandle table,
      Optional<ConnectorTableCredentials> credentials,
      ConnectorPageSinkId id) {
    ConnectorMergeSink sink = stock.createMergeSink(transaction, session, table, credentials, id);
    return Overlay.of(
        ConnectorMergeSink.class,
        sink,
        new MergeSink(sink, check(((IcebergMergeTableHandle) table).getInsertTableHandle())));
  }

  private record Sink(ConnectorPageSink stock, Consumer<Page> check) implements ConnectorPageSink {
    @Override
    public CompletableFuture<?> appendPage(Page page) {
      check.accept(page);
      return stock.appendPage(page);
    }

    @Override
    public CompletableFuture<Collection<Slice>> finish() {
      return stock.finish();
    }

    @Override
    public void abort() {
      stock.abort();
    }
  }

  private record MergeSink(ConnectorMergeSink stock, Consumer<Page> check)
      implements ConnectorMergeSink {
    @Override
    public void storeMergedRows(Page page) {
      check.accept(page);
      stock.storeMergedRows(page);
    }

    @Override
    public CompletableFuture<Collection<Slice>> finish() {
      return stock.finish();
    }
  }
}
