package dev.pmesh.trino.lake;

import static java.util.Objects.requireNonNull;

import dev.pmesh.policy.Members;
import dev.pmesh.trino.query.MemberFilter;
import dev.pmesh.trino.query.Overlay;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.IcebergUtil;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeManager;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarcharType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;

/**
 * Leaves members' rows out of a scan, on the worker that reads them. No expression of the query
 * sees such a row, so none can fail on it.
 */
record MemberRows(ConnectorPageSourceProvider stock, ScreenClient screens, TypeManager types)
    implements ConnectorPageSourceProvider {
  // Iceberg's handle takes its table's properties to the workers, through every change of the plan.
  static final String SCREEN = "pmesh.screen";
  static final String FIELD = "pmesh.member";

  static boolean canName(Type type) {
    return type instanceof BigintType
        || type instanceof IntegerType
        || type instanceof VarcharType
        || type instanceof UuidType;
  }

  static boolean filters(ConnectorTableHandle table) {
    return table instanceof IcebergTableHandle handle
        && handle.getStorageProperties().containsKey(SCREEN);
  }

  static Map<String, String> with(Map<String, String> stored, String screen, int member) {
    Map<String, String> properties = new HashMap<>(stored);
    properties.put(SCREEN, screen);
    properties.put(FIELD, String.valueOf(member));
    return properties;
  }

  static boolean admits(MemberFilter filter, Type type, Block ids, int row) {
    if (ids.isNull(row)) {
      return filter.admitsUnnamed();
    } else if (type instanceof VarcharType) {
      return filter.admits(type.getSlice(ids, row).toStringUtf8());
    } else if (type instanceof UuidType) {
      return filter.admits(UuidType.trinoUuidToJavaUuid(type.getSlice(ids, row)).toString());
    }
    return filter.admits(Members.key(type.getLong(ids, row)));
  }

  static IcebergTableHandle filtered(IcebergTableHandle table, String screen, int member) {
    return new IcebergTableHandle(
        table.getSchemaName(),
        table.getTableName(),
        table.getTableType(),
        table.getSnapshotId(),
        table.getTableSchemaJson(),
        table.getSpecId(),
        table.getPartitionSpecJsons(),
        table.getFormatVersion(),
        table.getUnenforcedPredicate(),
        table.getEnforcedPredicate(),
        table.getLimit(),
        table.getProjectedColumns(),
        table.getNameMappingJson(),
        table.getTableLocation(),
        with(table.getStorageProperties(), screen, member),
        table.getTablePartitioning(),
        table.isRecordScannedFiles(),
        table.getMaxScannedFileSize(),
        table.getConstraintColumns(),
        table.getForAnalyze());
  }

  @Override
  public ConnectorPageSource createPageSource(
      ConnectorTransactionHandle transaction,
      ConnectorSession session,
      ConnectorSplit split,
      ConnectorTableHandle table,
      Optional<ConnectorTableCredentials> credentials,
      List<ColumnHandle> columns,
      DynamicFilter dynamicFilter,
      MemoryContext memory) {
    if (!filters(table)) {
      return stock.createPageSource(
          transaction, session, split, table, credentials, columns, dynamicFilter, memory);
    }
    IcebergTableHandle handle = (IcebergTableHandle) table;
    MemberFilter filter = screens.get(requireNonNull(handle.getStorageProperties().get(SCREEN)));
    int field = Integer.parseInt(handle.getStorageProperties().get(FIELD));
    IcebergColumnHandle member =
        IcebergUtil.getColumnHandle(
            SchemaParser.fromJson(handle.getTableSchemaJson()).findField(field), types);
    List<ColumnHandle> read = new ArrayList<>(columns);
    if (!read.contains(member)) {
      read.add(member);
    }
    ConnectorPageSource all =
        stock.createPageSource(
            transaction, session, split, table, credentials, read, dynamicFilter, memory);
    return Overlay.of(
        ConnectorPageSource.class,
        all,
        new Filtered(all, filter, member.getType(), read.indexOf(member), columns.size()));
  }

  @Override
  public long getMemoryUsage() {
    return stock.getMemoryUsage();
  }

  private record Filtered(
      ConnectorPageSource all, MemberFilter filter, Type type, int member, int channels)
      implements ConnectorPageSource {
    @Override
    public @Nullable SourcePage getNextSourcePage() {
      SourcePage page = all.getNextSourcePage();
      if (page == null) {
        return null;
      }
      Block ids = page.getBlock(member);
      int[] kept = new int[page.getPositionCount()];
      int count = 0;
      for (int row = 0; row < kept.length; row++) {
        if (admits(filter, type, ids, row)) {
          kept[count++] = row;
        }
      }
      if (count < kept.length) {
        page.selectPositions(kept, 0, count);
      }
      return page.getChannelCount() == channels ? page : new FirstChannels(page, channels);
    }

    @Override
    public long getCompletedBytes() {
      return all.getCompletedBytes();
    }

    @Override
    public long getReadTimeNanos() {
      return all.getReadTimeNanos();
    }

    @Override
    public boolean isFinished() {
      return all.isFinished();
    }

    @Override
    public void close() throws IOException {
      all.close();
    }
  }

  /** A page without the member's column, which the query did not ask for. */
  private record FirstChannels(SourcePage page, int channels) implements SourcePage {
    @Override
    public int getPositionCount() {
      return page.getPositionCount();
    }

    @Override
    public long getSizeInBytes() {
      return page.getSizeInBytes();
    }

    @Override
    public long getRetainedSizeInBytes() {
      return page.getRetainedSizeInBytes();
    }

    @Override
    public void retainedBytesForEachPart(ObjLongConsumer<Object> consumer) {
      page.retainedBytesForEachPart(consumer);
    }

    @Override
    public int getChannelCount() {
      return channels;
    }

    @Override
    public Block getBlock(int channel) {
      return page.getBlock(channel);
    }

    @Override
    public Page getPage() {
      return page.getColumns(IntStream.range(0, channels).toArray());
    }

    @Override
    public void selectPositions(int[] positions, int offset, int size) {
      page.selectPositions(positions, offset, size);
    }
  }
}
