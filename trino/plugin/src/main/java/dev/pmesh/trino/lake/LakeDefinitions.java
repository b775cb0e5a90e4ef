package dev.pmesh.trino.lake;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.link.StoreNames;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Subjects;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Refusals;
import dev.pmesh.trino.query.Tables;
import dev.pmesh.trino.query.Taint;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ColumnPosition;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.types.Types.NestedField;

/** Changes of tables and views that write no row. A client may change only what it may read. */
record LakeDefinitions(ConnectorMetadata stock, Lake lake, Lookups lookups)
    implements ConnectorMetadata {
  /** Every client can list comments, so only one that knows no secret may write them. */
  static void requireNoSecret(Query query) {
    if (!query.input().equals(Label.PUBLIC)) {
      throw Refusals.untraceable(
          "a comment or default keeps no label, and this client's writes have one");
    }
  }

  @CanIgnoreReturnValue
  private LakeTable change(ConnectorSession session, ConnectorTableHandle handle) {
    LakeTable table = lookups.table(session, handle);
    lookups.query(session).requireAllowed(table);
    return table;
  }

  private void alter(ConnectorSession session, Runnable work) {
    lookups.query(session).alter(work);
  }

  /** Notes what the policy says of its present names, which a change is about to take away. */
  private void keepNames(Query query, LakeTable table, String destination) {
    query.check(
        () -> {
          Policy policy = lake.engine().boundary().policy();
          lake.engine()
              .boundary()
              .link(destination)
              .send(query.zone(), table.whole().under(policy).apartFromConsent())
              .orThrow();
          NestedField member = table.member(policy);
          Subjects others =
              policy.consent().isUsed()
                  ? table.whose(policy, table.whole().under(policy)).others()
                  : table.whole().under(policy).subjects();
          table.raise(
              new TableLabels(
                  table.rows().settled(policy),
                  Maps.transformValues(table.everyColumn(), taint -> taint.settled(policy)),
                  member == null ? 0 : member.fieldId(),
                  others,
                  table.unlisted(policy),
                  false));
        });
  }

  @Override
  public void dropSchema(ConnectorSession session, String schema, boolean cascade) {
    if (cascade) {
      throw Refusals.untraceable("CASCADE would drop tables unchecked. Drop each first");
    }
    stock.dropSchema(session, schema, false);
  }

  @Override
  public void dropTable(ConnectorSession session, ConnectorTableHandle handle) {
    LakeTable table = change(session, handle);
    String folder = table.metadata().location();
    alter(
        session,
        () -> {
          lake.unfinished().begin(folder);
          stock.dropTable(session, handle);
          lake.unfinished().finish(folder);
        });
    lake.ledger().retire(table.metadata().uuid());
  }

  @Override
  public void renameTable(
      ConnectorSession session, ConnectorTableHandle handle, SchemaTableName to) {
    Lookups.requirePlain(to);
    Query query = lookups.query(session);
    LakeTable table = change(session, handle);
    String name = Tables.policyName(lake.nameOf(to));
    keepNames(query, table, name);
    table.register(name, List.of());
    alter(session, () -> stock.renameTable(session, handle, to));
  }

  @Override
  public void renameColumn(
      ConnectorSession session, ConnectorTableHandle handle, ColumnHandle column, String to) {
    LakeTable table = change(session, handle);
    keepNames(lookups.query(session), table, table.name());
    table.register(table.name(), List.of(to));
    alter(session, () -> stock.renameColumn(session, handle, column, to));
  }

  @Override
  public void dropColumn(
      ConnectorSession session, ConnectorTableHandle handle, ColumnHandle column) {
    LakeTable table = change(session, handle);
    keepNames(lookups.query(session), table, table.name());
    alter(session, () -> stock.dropColumn(session, handle, column));
  }

  @Override
  public void addColumn(
      ConnectorSession session,
      ConnectorTableHandle handle,
      ColumnMetadata column,
      ColumnPosition position) {
    if (column.getDefaultValue().isPresent()) {
      throw Refusals.untraceable("a new column's default needs a statement of its own");
    }
    if (column.getComment().isPresent()) {
      requireNoSecret(lookups.query(session));
    }
    LakeTable table = change(session, handle);
    table.register(table.name(), List.of(column.getName()));
    alter(session, () -> stock.addColumn(session, handle, column, position));
  }

  /** Like a comment, a default is listed to every client. */
  @Override
  public void setDefaultValue(
      ConnectorSession session, ConnectorTableHandle handle, ColumnHandle column, String value) {
    requireNoSecret(lookups.query(session));
    change(session, handle);
    alter(session, () -> stock.setDefaultValue(session, handle, column, value));
  }

  @Override
  public void setTableComment(
      ConnectorSession session, ConnectorTableHandle handle, Optional<String> comment) {
    requireNoSecret(lookups.query(session));
    change(session, handle);
    alter(session, () -> stock.setTableComment(session, handle, comment));
  }

  @Override
  public void setColumnComment(
      ConnectorSession session,
      ConnectorTableHandle handle,
      ColumnHandle column,
      Optional<String> comment) {
    requireNoSecret(lookups.query(session));
    change(session, handle);
    alter(session, () -> stock.setColumnComment(session, handle, column, comment));
  }

  @Override
  public void setViewComment(
      ConnectorSession session, SchemaTableName view, Optional<String> comment) {
    requireNoSecret(lookups.query(session));
    stock.setViewComment(session, view, comment);
  }

  @Override
  public void setViewColumnComment(
      ConnectorSession session, SchemaTableName view, String column, Optional<String> comment) {
    requireNoSecret(lookups.query(session));
    stock.setViewColumnComment(session, view, column, comment);
  }

  @Override
  public void createView(
      ConnectorSession session,
      SchemaTableName name,
      ConnectorViewDefinition view,
      Map<String, Object> properties,
      boolean replace) {
    Lookups.requirePlain(name);
    Query query = lookups.query(session);
    if (view.getComment().isPresent()) {
      requireNoSecret(query);
    }
    String listed = Tables.policyName(lake.nameOf(name));
    query.check(
        () -> {
          Boundary boundary = lake.engine().boundary();
          boundary.link(listed).send(query.zone(), query.input().apartFromConsent()).orThrow();
          lake.ledger()
              .raise(LakeView.id(listed, view), TableLabels.ofRows(Taint.of(query.input())));
          StoreNames.addTable(
              boundary.registry(),
              Qualifier.bare(listed),
              view.getColumns().stream()
                  .map(ConnectorViewDefinition.ViewColumn::getName)
                  .collect(toImmutableSet()));
        });
    stock.createView(session, name, view, properties, replace);
  }

  @Override
  public void setTableProperties(
      ConnectorSession session,
      ConnectorTableHandle handle,
      Map<String, Optional<Object>> properties) {
    change(session, handle);
    alter(session, () -> stock.setTableProperties(session, handle, properties));
  }

  @Override
  public void dropDefaultValue(
      ConnectorSession session, ConnectorTableHandle handle, ColumnHandle column) {
    change(session, handle);
    alter(session, () -> stock.dropDefaultValue(session, handle, column));
  }

  @Override
  public void addField(
      ConnectorSession session,
      ConnectorTableHandle handle,
      List<String> parent,
      String name,
      Type type,
      boolean ifMissing) {
    change(session, handle);
    alter(session, () -> stock.addField(session, handle, parent, name, type, ifMissing));
  }

  @Override
  public void dropField(
      ConnectorSession session,
      ConnectorTableHandle handle,
      ColumnHandle column,
      List<String> path) {
    change(session, handle);
    alter(session, () -> stock.dropField(session, handle, column, path));
  }

  @Override
  public void renameField(
      ConnectorSession session, ConnectorTableHandle handle, List<String> path, String to) {
    change(session, handle);
    alter(session, () -> stock.renameField(session, handle, path, to));
  }

  @Override
  public void setColumnType(
      ConnectorSession session, ConnectorTableHandle handle, ColumnHandle column, Type type) {
    change(session, handle);
    alter(session, () -> stock.setColumnType(session, handle, column, type));
  }

  @Override
  public void setFieldType(
      ConnectorSession session, ConnectorTableHandle handle, List<String> path, Type type) {
    change(session, handle);
    alter(session, () -> stock.setFieldType(session, handle, path, type));
  }

  @Override
  public void dropNotNullConstraint(
      ConnectorSession session, ConnectorTableHandle handle, ColumnHandle column) {
    change(session, handle);
    alter(session, () -> stock.dropNotNullConstraint(session, handle, column));
  }
}
