package dev.pmesh.trino;

import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import com.google.common.collect.Sets;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Refusals;
import io.trino.spi.QueryId;
import io.trino.spi.connector.CatalogSchemaName;
import io.trino.spi.connector.CatalogSchemaRoutineName;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.security.Identity;
import io.trino.spi.security.SystemAccessControl;
import io.trino.spi.security.SystemAccessControlFactory;
import io.trino.spi.security.SystemSecurityContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.Principal;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells each query which columns it touches, and lets through only the statements that the
 * connectors trace. Trino's interface denies all that is not named here.
 */
final class MeshAccessControl implements SystemAccessControl {
  /** Others could measure a forbidden column, as a limit on the bytes that are scanned does. */
  private static final Set<String> SESSION_PROPERTIES =
      Set.of(
          "distinct_aggregations_strategy",
          "enable_dynamic_filtering",
          "join_distribution_type",
          "join_reordering_strategy",
          "max_reordered_joins",
          "max_recursion_depth",
          "query_max_execution_time",
          "query_max_planning_time",
          "query_max_run_time",
          "query_priority",
          "task_concurrency");

  private static final Set<String> TABLE_PROCEDURES =
      Set.of(
          "DROP_EXTENDED_STATS",
          "EXPIRE_SNAPSHOTS",
          "OPTIMIZE",
          "OPTIMIZE_MANIFESTS",
          "REMOVE_ORPHAN_FILES",
          "ROLLBACK_TO_SNAPSHOT");

  /** Those that name a place could lay one table over another's files. */
  private static final Set<String> TABLE_PROPERTIES =
      Set.of(
          "compression_codec",
          "delete_after_commit_enabled",
          "format",
          "format_version",
          "max_commit_retry",
          "max_previous_versions",
          "object_store_layout_enabled",
          "orc_bloom_filter_columns",
          "orc_bloom_filter_fpp",
          "parquet_bloom_filter_columns",
          "partitioning",
          "sorted_by");

  record Factory(Node node) implements SystemAccessControlFactory {
    @Override
    public String getName() {
      return "pmesh";
    }

    @Override
    public SystemAccessControl create(
        Map<String, String> config, SystemAccessControlContext context) {
      Preconditions.checkArgument(config.isEmpty(), "the settings belong in etc/pmesh.properties");
      try {
        node.open();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot listen on " + node.settings().listen(), e);
      }
      return new MeshAccessControl(node);
    }
  }

  private final Node node;

  private MeshAccessControl(Node node) {
    this.node = node;
  }

  private Query query(SystemSecurityContext context) {
    return node.engine().query(context.getQueryId().toString());
  }

  @Override
  public void shutdown() {
    node.close();
  }

  @Override
  @SuppressWarnings("deprecation") // Trino still calls it, and its default denies.
  public void checkCanSetUser(Optional<Principal> principal, String userName) {}

  @Override
  public void checkCanExecuteQuery(Identity identity, QueryId id) {
    var unused = node.engine().query(id.toString());
  }

  @Override
  public void checkCanSelectFromColumns(
      SystemSecurityContext context,
      CatalogSchemaTableName table,
      Optional<String> branch,
      Set<String> columns) {
    if (!isPublic(table)) {
      query(context).select(table, columns);
    }
  }

  /** Inside a view Trino asks as its owner. The query still says who gets the rows. */
  @Override
  public void checkCanCreateViewWithSelectFromColumns(
      SystemSecurityContext context,
      CatalogSchemaTableName table,
      Optional<String> branch,
      Set<String> columns) {
    checkCanSelectFromColumns(context, table, branch, columns);
  }

  private boolean isPublic(CatalogSchemaTableName table) {
    SchemaTableName name = table.getSchemaTableName();
    if (table.getCatalogName().equals("system")) {
      return Set.of("jdbc", "metadata", "information_schema").contains(name.getSchemaName())
          || name.toString().equals("runtime.nodes");
    }
    return name.getSchemaName().equals("information_schema")
        || node.settings().publicCatalogs().contains(table.getCatalogName());
  }

  @Override
  public void checkCanSetSystemSessionProperty(Identity identity, QueryId id, String name) {
    if (!SESSION_PROPERTIES.contains(name)) {
      throw Refusals.untraceable(
          "the session property " + name + " is none of " + new TreeSet<>(SESSION_PROPERTIES));
    }
  }

  @Override
  public void checkCanSetCatalogSessionProperty(
      SystemSecurityContext context, String catalog, String name) {
    if (!name.endsWith("_min_retention")) {
      throw Refusals.untraceable(
          "a catalog's session property " + name + " could measure forbidden columns");
    }
  }

  /** Only the lake's connector checks writes. */
  private void write(String catalog) {
    if (!node.engine().isLake(catalog)) {
      throw Refusals.untraceable("the catalog " + catalog + " is read-only here");
    }
  }

  private void write(CatalogSchemaTableName table) {
    write(table.getCatalogName());
  }

  private static void requireKnown(Set<String> properties, Set<String> known) {
    for (String name : Sets.difference(properties, known)) {
      throw Refusals.untraceable("only the engine may set the property " + name);
    }
  }

  @Override
  public void checkCanCreateSchema(
      SystemSecurityContext context, CatalogSchemaName schema, Map<String, Object> properties) {
    write(schema.getCatalogName());
    requireKnown(properties.keySet(), Set.of());
  }

  @Override
  public void checkCanCreateTable(
      SystemSecurityContext context, CatalogSchemaTableName table, Map<String, Object> properties) {
    write(table);
    requireKnown(properties.keySet(), TABLE_PROPERTIES);
  }

  @Override
  public void checkCanSetTableProperties(
      SystemSecurityContext context,
      CatalogSchemaTableName table,
      Map<String, Optional<Object>> properties) {
    write(table);
    requireKnown(properties.keySet(), TABLE_PROPERTIES);
  }

  @Override
  public void checkCanExecuteTableProcedure(
      SystemSecurityContext context, CatalogSchemaTableName table, String procedure) {
    write(table);
    if (!TABLE_PROCEDURES.contains(Ascii.toUpperCase(procedure))) {
      throw Refusals.untraceable(procedure + " would bring in files without their labels");
    }
  }

  @Override
  public void checkCanExecuteProcedure(
      SystemSecurityContext context, CatalogSchemaRoutineName procedure) {
    throw Refusals.untraceable(
        "CALL works past the labels. ALTER TABLE ... EXECUTE maintains a table");
  }

  @Override
  public void checkCanCreateMaterializedView(
      SystemSecurityContext context, CatalogSchemaTableName view, Map<String, Object> properties) {
    throw Refusals.untraceable(
        "a materialized view keeps no labels. Use CREATE OR REPLACE TABLE ... AS");
  }

  @Override
  public void checkCanRenameView(
      SystemSecurityContext context, CatalogSchemaTableName view, CatalogSchemaTableName to) {
    throw Refusals.untraceable("a view's sources go by its name. Make a new view");
  }

  @Override
  public void checkCanRenameSchema(
      SystemSecurityContext context, CatalogSchemaName schema, String to) {
    throw Refusals.untraceable("sources go by a schema's name. Rename each table instead");
  }

  /**
   * Trino does not ask about its built-in functions. Others, such as table_changes, read tables.
   */
  @Override
  public boolean canExecuteFunction(
      SystemSecurityContext context, CatalogSchemaRoutineName function) {
    return false;
  }

  @Override
  public void checkCanDropSchema(SystemSecurityContext context, CatalogSchemaName schema) {
    write(schema.getCatalogName());
  }

  @Override
  public void checkCanInsertIntoTable(
      SystemSecurityContext context, CatalogSchemaTableName table, Optional<String> branch) {
    write(table);
  }

  @Override
  public void checkCanDeleteFromTable(
      SystemSecurityContext context, CatalogSchemaTableName table, Optional<String> branch) {
    write(table);
  }

  @Override
  public void checkCanUpdateTableColumns(
      SystemSecurityContext context,
      CatalogSchemaTableName table,
      Optional<String> branch,
      Set<String> columns) {
    write(table);
  }

  @Override
  public void checkCanRenameTable(
      SystemSecurityContext context, CatalogSchemaTableName table, CatalogSchemaTableName to) {
    write(table);
  }

  @Override
  public void checkCanDropTable(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanTruncateTable(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanAddColumn(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanAlterColumn(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanDropColumn(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanRenameColumn(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanSetTableComment(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanSetColumnComment(
      SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanSetViewComment(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanCreateView(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public void checkCanDropView(SystemSecurityContext context, CatalogSchemaTableName table) {
    write(table);
  }

  @Override
  public boolean canAccessCatalog(SystemSecurityContext context, String catalog) {
    return true;
  }

  @Override
  public Set<String> filterCatalogs(SystemSecurityContext context, Set<String> catalogs) {
    return catalogs;
  }

  @Override
  public Set<String> filterSchemas(
      SystemSecurityContext context, String catalog, Set<String> schemas) {
    return schemas;
  }

  @Override
  public Set<SchemaTableName> filterTables(
      SystemSecurityContext context, String catalog, Set<SchemaTableName> tables) {
    return tables;
  }

  @Override
  public Map<SchemaTableName, Set<String>> filterColumns(
      SystemSecurityContext context, String catalog, Map<SchemaTableName, Set<String>> columns) {
    return columns;
  }

  @Override
  public void checkCanShowSchemas(SystemSecurityContext context, String catalog) {}

  @Override
  public void checkCanShowTables(SystemSecurityContext context, CatalogSchemaName schema) {}

  @Override
  public void checkCanShowCreateSchema(SystemSecurityContext context, CatalogSchemaName schema) {}

  @Override
  public void checkCanShowFunctions(SystemSecurityContext context, CatalogSchemaName schema) {}

  @Override
  public void checkCanShowColumns(SystemSecurityContext context, CatalogSchemaTableName table) {}

  @Override
  public void checkCanShowCreateTable(
      SystemSecurityContext context, CatalogSchemaTableName table) {}
}
