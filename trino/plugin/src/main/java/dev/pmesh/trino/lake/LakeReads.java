package dev.pmesh.trino.lake;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Refusals;
import dev.pmesh.trino.query.Screens;
import dev.pmesh.trino.query.Tables;
import dev.pmesh.trino.query.Taint;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.IcebergTableName;
import io.trino.spi.connector.ConnectorMaterializedViewDefinition;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableProperties;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.LimitApplicationResult;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.SystemTable;
import io.trino.spi.type.Type;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Gives a query the labels of the tables and views that Trino looks up for it. */
record LakeReads(ConnectorMetadata stock, Lake lake, Lookups lookups) implements ConnectorMetadata {
  @Override
  public @Nullable ConnectorTableHandle getTableHandle(
      ConnectorSession session,
      SchemaTableName name,
      Optional<ConnectorTableVersion> start,
      Optional<ConnectorTableVersion> end) {
    Query query = lookups.query(session);
    if (end.isPresent()
        && stock.getTableHandle(session, name, Optional.empty(), Optional.empty()) != null) {
      // Whether a version exists tells of the table's writes.
      query.select(lookups.table(session, name), Set.of());
    }
    ConnectorTableHandle found = stock.getTableHandle(session, name, start, end);
    if (!(found instanceof IcebergTableHandle handle)) {
      return found;
    }
    LakeTable table = lookups.table(session, handle);
    Schema schema = table.metadata().schema();
    if (end.isPresent()) {
      schema = SchemaParser.fromJson(handle.getTableSchemaJson());
      table.readsWith(schema);
    }
    Screens.Screening screening = query.checking(query::screening);
    boolean rewritten = query.request().rewritten().filter(lake.nameOf(name)::equals).isPresent();
    if (screening.filter() == null || (rewritten && !query.isOwn())) {
      return handle;
    }
    Policy policy = lake.engine().boundary().policy();
    NestedField member =
        table.whose(policy, Label.PUBLIC).column() == null ? null : table.member(policy);
    if (member == null) {
      if (rewritten) {
        throw Refusals.untraceable(name + " has no column that names the member");
      }
      return handle;
    } else if (schema.findField(member.fieldId()) == null) {
      throw Refusals.untraceable(
          "that version of " + name + " lacks the column that names the member");
    }
    query.filters(table, LakeTable.nameOf(member));
    return MemberRows.filtered(handle, screening.id(), member.fieldId());
  }

  @Override
  public Optional<SystemTable> getSystemTable(ConnectorSession session, SchemaTableName name) {
    Optional<SystemTable> found = stock.getSystemTable(session, name);
    found.ifPresent(any -> addMetadataTable(session, name));
    return found;
  }

  private void addMetadataTable(ConnectorSession session, SchemaTableName name) {
    LakeTable table =
        lookups.table(
            session,
            new SchemaTableName(
                name.getSchemaName(), IcebergTableName.tableNameFrom(name.getTableName())));
    var unused =
        lookups
            .query(session)
            .source(
                lake.nameOf(name),
                MetadataTable.class,
                () ->
                    new MetadataTable(table, IcebergTableName.tableTypeFrom(name.getTableName())));
  }

  @Override
  public Optional<ConnectorViewDefinition> getView(ConnectorSession session, SchemaTableName name) {
    Optional<ConnectorViewDefinition> found = stock.getView(session, name);
    if (found.isPresent() && IcebergTableName.isSystemView(name.getTableName())) {
      addMetadataTable(session, name);
    } else if (found.isPresent()) {
      Query query = lookups.query(session);
      query.addView(lake.nameOf(name), found.get());
      query.select(
          query.source(lake.nameOf(name), LakeView.class, () -> view(name, found.get())), Set.of());
    }
    return found;
  }

  private LakeView view(SchemaTableName name, ConnectorViewDefinition definition) {
    String listed = Tables.policyName(lake.nameOf(name));
    Map<String, Type> types = new LinkedHashMap<>();
    definition
        .getColumns()
        .forEach(
            column ->
                types.put(
                    column.getName().toLowerCase(Locale.ENGLISH),
                    lake.types().getType(column.getType())));
    return new LakeView(
        listed,
        types,
        lake.ledger()
            .read(LakeView.id(listed, definition), "")
            .get()
            .orElse(TableLabels.NONE)
            .rows());
  }

  /** A list of views shows only the texts that are public. */
  @Override
  public Map<SchemaTableName, ConnectorViewDefinition> getViews(
      ConnectorSession session, Optional<String> schema) {
    Map<SchemaTableName, ConnectorViewDefinition> views =
        new HashMap<>(stock.getViews(session, schema));
    views.replaceAll(
        (name, view) ->
            view(name, view).text().equals(Taint.NONE)
                ? view
                : new ConnectorViewDefinition(
                    "",
                    view.getCatalog(),
                    view.getSchema(),
                    view.getColumns(),
                    view.getComment(),
                    view.getOwner(),
                    view.isRunAsInvoker(),
                    view.getPath()));
    return views;
  }

  @Override
  public Optional<ConnectorMaterializedViewDefinition> getMaterializedView(
      ConnectorSession session, SchemaTableName name) {
    if (stock.getMaterializedView(session, name).isPresent()) {
      throw Refusals.untraceable(name + " is a materialized view, which keeps no labels");
    }
    return Optional.empty();
  }

  /** Iceberg would count rows that the filter then leaves out. */
  @Override
  public Optional<LimitApplicationResult<ConnectorTableHandle>> applyLimit(
      ConnectorSession session, ConnectorTableHandle table, long limit) {
    return MemberRows.filters(table) ? Optional.empty() : stock.applyLimit(session, table, limit);
  }

  /** Trino could answer from the list of partitions, and so past the filter. */
  @Override
  public ConnectorTableProperties getTableProperties(
      ConnectorSession session, ConnectorTableHandle table) {
    ConnectorTableProperties all = stock.getTableProperties(session, table);
    return MemberRows.filters(table)
        ? new ConnectorTableProperties(
            all.getPredicate(),
            all.getTablePartitioning(),
            Optional.empty(),
            all.getLocalProperties())
        : all;
  }

  /** This would delete whole files, past the filter. */
  @Override
  public Optional<ConnectorTableHandle> applyDelete(
      ConnectorSession session, ConnectorTableHandle table) {
    return MemberRows.filters(table) ? Optional.empty() : stock.applyDelete(session, table);
  }
}
