package dev.pmesh.trino.lake;

import dev.pmesh.policy.Policy;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Request;
import io.airlift.slice.Slice;
import io.trino.plugin.iceberg.IcebergMergeTableHandle;
import io.trino.plugin.iceberg.IcebergWritableTableHandle;
import io.trino.plugin.iceberg.procedure.IcebergTableExecuteHandle;
import io.trino.plugin.iceberg.procedure.IcebergTableProcedureId;
import io.trino.spi.connector.BeginTableExecuteResult;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorAnalyzeMetadata;
import io.trino.spi.connector.ConnectorInsertTableHandle;
import io.trino.spi.connector.ConnectorMergeTableHandle;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorOutputMetadata;
import io.trino.spi.connector.ConnectorOutputTableHandle;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableExecuteHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableLayout;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.RetryMode;
import io.trino.spi.connector.SaveMode;
import io.trino.spi.statistics.ComputedStatistics;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Checks each write and raises its table's labels: before its first file, and again at its commit.
 */
record LakeWrites(ConnectorMetadata stock, Lake lake, Lookups lookups)
    implements ConnectorMetadata {
  private void begin(ConnectorSession session, LakeTable table) {
    Query query = lookups.query(session);
    if (!query.isOwn()) {
      query.begin(query.checking(() -> new LakeWrite(lake, query, table)));
    }
  }

  private void begin(ConnectorSession session, ConnectorTableHandle handle, boolean readsRows) {
    Query query = lookups.query(session);
    LakeTable table = lookups.table(session, handle);
    query.check(() -> table.requireLabelled(lake.engine().boundary()));
    if (readsRows) {
      query.select(table, Set.of());
    }
    begin(session, table);
  }

  /** Has the workers look for erased members among the rows that they write. */
  private IcebergWritableTableHandle checked(
      ConnectorSession session, LakeTable table, Object begun) {
    Query query = lookups.query(session);
    IcebergWritableTableHandle handle = (IcebergWritableTableHandle) begun;
    Policy policy = lake.engine().boundary().policy();
    NestedField member =
        query.isOwn() || !policy.choices().hasErasures() ? null : table.member(policy);
    return member == null || !MemberRows.canName(lake.typeOf(member))
        ? handle
        : ErasedRows.checked(handle, query.erased().id(), member.fieldId());
  }

  private void commit(ConnectorSession session, Runnable work) {
    var unused =
        lookups
            .query(session)
            .commit(
                () -> {
                  work.run();
                  return true;
                });
  }

  @Override
  public void createTable(ConnectorSession session, ConnectorTableMetadata table, SaveMode mode) {
    ConnectorOutputTableHandle begun =
        beginCreateTable(
            session,
            table,
            stock.getNewTableLayout(session, table),
            RetryMode.NO_RETRIES,
            mode == SaveMode.REPLACE);
    var unused = finishCreateTable(session, begun, List.of(), List.of());
  }

  @Override
  public ConnectorOutputTableHandle beginCreateTable(
      ConnectorSession session,
      ConnectorTableMetadata table,
      Optional<ConnectorTableLayout> layout,
      RetryMode retries,
      boolean replace) {
    Query query = lookups.query(session);
    Lookups.requirePlain(table.getTable());
    if (table.getComment().isPresent()
        || table.getColumns().stream()
            .anyMatch(
                column ->
                    column.getComment().isPresent() || column.getDefaultValue().isPresent())) {
      LakeDefinitions.requireNoSecret(query);
    }
    ConnectorTableHandle earlier =
        replace
            ? stock.getTableHandle(session, table.getTable(), Optional.empty(), Optional.empty())
            : null;
    if (earlier != null) {
      query.requireAllowed(lookups.table(session, earlier));
    }
    ConnectorOutputTableHandle begun =
        stock.beginCreateTable(session, table, layout, retries, replace);
    LakeTable made = lookups.beingMade(session, table.getTable());
    begin(session, made);
    if (query.request().mode() != Request.Mode.ESTIMATE) {
      made.register(made.name(), List.of());
      if (earlier == null) {
        lake.unfinished().begin(made.metadata().location());
      }
    }
    return checked(session, made, begun);
  }

  @Override
  public Optional<ConnectorOutputMetadata> finishCreateTable(
      ConnectorSession session,
      ConnectorOutputTableHandle table,
      Collection<Slice> fragments,
      Collection<ComputedStatistics> statistics) {
    Optional<ConnectorOutputMetadata> made =
        lookups
            .query(session)
            .commit(() -> stock.finishCreateTable(session, table, fragments, statistics));
    lake.unfinished().finish(((IcebergWritableTableHandle) table).outputPath());
    return made;
  }

  @Override
  public ConnectorInsertTableHandle beginInsert(
      ConnectorSession session,
      ConnectorTableHandle table,
      List<ColumnHandle> columns,
      RetryMode retries) {
    begin(session, table, false);
    return checked(
        session,
        lookups.table(session, table),
        stock.beginInsert(session, table, columns, retries));
  }

  @Override
  public Optional<ConnectorOutputMetadata> finishInsert(
      ConnectorSession session,
      ConnectorInsertTableHandle table,
      List<ConnectorTableHandle> sources,
      Collection<Slice> fragments,
      Collection<ComputedStatistics> statistics) {
    return lookups
        .query(session)
        .commit(() -> stock.finishInsert(session, table, sources, fragments, statistics));
  }

  @Override
  public ConnectorMergeTableHandle beginMerge(
      ConnectorSession session,
      ConnectorTableHandle table,
      Map<Integer, Collection<ColumnHandle>> updated,
      RetryMode retries) {
    begin(session, table, true);
    var begun = (IcebergMergeTableHandle) stock.beginMerge(session, table, updated, retries);
    return new IcebergMergeTableHandle(
        begun.getTableHandle(),
        checked(session, lookups.table(session, table), begun.getInsertTableHandle()));
  }

  @Override
  public void finishMerge(
      ConnectorSession session,
      ConnectorMergeTableHandle table,
      List<ConnectorTableHandle> sources,
      Collection<Slice> fragments,
      Collection<ComputedStatistics> statistics) {
    commit(session, () -> stock.finishMerge(session, table, sources, fragments, statistics));
  }

  @Override
  public OptionalLong executeDelete(ConnectorSession session, ConnectorTableHandle table) {
    begin(session, table, true);
    return lookups.query(session).commit(() -> stock.executeDelete(session, table));
  }

  @Override
  public void truncateTable(ConnectorSession session, ConnectorTableHandle table) {
    begin(session, table, true);
    commit(session, () -> stock.truncateTable(session, table));
  }

  /**
   * Maintenance tells of the files. Only a rollback or a choice of files can put a secret into the
   * table.
   */
  @Override
  public Optional<ConnectorTableExecuteHandle> getTableHandleForExecute(
      ConnectorSession session,
      ConnectorAccessControl access,
      ConnectorTableHandle handle,
      String procedure,
      Map<String, Object> properties,
      RetryMode retries) {
    Query query = lookups.query(session);
    LakeTable table = lookups.table(session, handle);
    query.selectWhole(table);
    if (procedure.equals("ROLLBACK_TO_SNAPSHOT")) {
      begin(session, table);
    }
    return stock.getTableHandleForExecute(session, access, handle, procedure, properties, retries);
  }

  @Override
  public BeginTableExecuteResult<ConnectorTableExecuteHandle, ConnectorTableHandle>
      beginTableExecute(
          ConnectorSession session,
          ConnectorTableExecuteHandle procedure,
          ConnectorTableHandle table) {
    begin(session, table, true);
    return stock.beginTableExecute(session, procedure, table);
  }

  @Override
  public Map<String, Long> finishTableExecute(
      ConnectorSession session,
      ConnectorTableExecuteHandle procedure,
      Collection<Slice> fragments,
      List<Object> splits) {
    return lookups
        .query(session)
        .commit(() -> stock.finishTableExecute(session, procedure, fragments, splits));
  }

  @Override
  public Map<String, Long> executeTableExecute(
      ConnectorSession session, ConnectorTableExecuteHandle procedure) {
    if (lookups.query(session).isOwn()
        && procedure instanceof IcebergTableExecuteHandle own
        && own.procedureId() == IcebergTableProcedureId.OPTIMIZE_MANIFESTS) {
      // Trino's procedure may keep a manifest, and with it the bounds of a file that is gone.
      BaseTable table = lake.load(lookups.transaction(), session, own.schemaTableName());
      if (table.currentSnapshot() != null) {
        table.rewriteManifests().clusterBy(file -> 0).commit();
        table.newAppend().commit();
      }
      return Map.of();
    }
    return lookups
        .query(session)
        .apartFromErasures(() -> stock.executeTableExecute(session, procedure));
  }

  @Override
  public ConnectorAnalyzeMetadata getStatisticsCollectionMetadata(
      ConnectorSession session, ConnectorTableHandle table, Map<String, Object> properties) {
    lookups.query(session).selectWhole(lookups.table(session, table));
    return stock.getStatisticsCollectionMetadata(session, table, properties);
  }

  @Override
  public void finishStatisticsCollection(
      ConnectorSession session,
      ConnectorTableHandle table,
      Collection<ComputedStatistics> statistics) {
    lookups
        .query(session)
        .alter(() -> stock.finishStatisticsCollection(session, table, statistics));
  }
}
