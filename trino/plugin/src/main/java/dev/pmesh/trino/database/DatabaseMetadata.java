package dev.pmesh.trino.database;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.ConstraintApplicationResult;
import io.trino.spi.connector.RelationColumnsMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A database's tables, as the guard lists them. */
record DatabaseMetadata(Database database) implements ConnectorMetadata {
  @Override
  public List<String> listSchemaNames(ConnectorSession session) {
    return listTables(session, Optional.empty()).stream()
        .map(SchemaTableName::getSchemaName)
        .collect(Collectors.toCollection(() -> new TreeSet<>(Set.of("public"))))
        .stream()
        .toList();
  }

  @Override
  public List<SchemaTableName> listTables(ConnectorSession session, Optional<String> schema) {
    return database.tables().stream()
        .filter(table -> schema.map(table.getSchemaName()::equals).orElse(true))
        .toList();
  }

  @Override
  public @Nullable ConnectorTableHandle getTableHandle(
      ConnectorSession session,
      SchemaTableName name,
      Optional<ConnectorTableVersion> start,
      Optional<ConnectorTableVersion> end) {
    if (start.isPresent() || end.isPresent()) {
      throw new TrinoException(
          StandardErrorCode.NOT_SUPPORTED, "a database's table has no versions");
    }
    return database.find(session, name) == null ? null : new Scan(name, TupleDomain.all());
  }

  @Override
  public ConnectorTableMetadata getTableMetadata(
      ConnectorSession session, ConnectorTableHandle handle) {
    SchemaTableName name = ((Scan) handle).table();
    return new ConnectorTableMetadata(
        name, describe(database.table(session, name).handles().values()));
  }

  private static List<ColumnMetadata> describe(Collection<Column> columns) {
    return columns.stream()
        .map(column -> new ColumnMetadata(column.name(), column.type()))
        .toList();
  }

  @Override
  public Map<String, ColumnHandle> getColumnHandles(
      ConnectorSession session, ConnectorTableHandle handle) {
    return ImmutableMap.copyOf(database.table(session, ((Scan) handle).table()).handles());
  }

  @Override
  public ColumnMetadata getColumnMetadata(
      ConnectorSession session, ConnectorTableHandle table, ColumnHandle column) {
    return describe(List.of((Column) column)).get(0);
  }

  @Override
  public Iterator<RelationColumnsMetadata> streamRelationColumns(
      ConnectorSession session,
      Optional<String> schema,
      UnaryOperator<Set<SchemaTableName>> filter) {
    ListMultimap<SchemaTableName, Column> all = database.columns(schema.orElse(null), null);
    return filter.apply(all.keySet()).stream()
        .map(table -> RelationColumnsMetadata.forTable(table, describe(all.get(table))))
        .iterator();
  }

  @Override
  public Optional<ConstraintApplicationResult<ConnectorTableHandle>> applyFilter(
      ConnectorSession session, ConnectorTableHandle handle, Constraint constraint) {
    Scan scan = (Scan) handle;
    TupleDomain<ColumnHandle> all = constraint.getSummary();
    TupleDomain<Column> where =
        scan.where().intersect(all.transformKeys(Column.class::cast).filter(Column::compares));
    if (where.isNone() || where.equals(scan.where())) {
      return Optional.empty();
    }
    return Optional.of(
        new ConstraintApplicationResult<>(
            new Scan(scan.table(), where),
            all.filter((column, domain) -> !((Column) column).compares(domain)),
            constraint.getExpression(),
            false));
  }
}
