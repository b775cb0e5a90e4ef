package dev.pmesh.trino.query;

import com.google.common.collect.Lists;
import dev.pmesh.policy.Qualifier;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.SchemaTableName;
import io.trino.sql.tree.QualifiedName;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The names of tables in SQL and in the policy. */
public final class Tables {
  private Tables() {}

  /** Empty if the name lacks a part that the session does not give. */
  static Optional<CatalogSchemaTableName> resolve(
      QualifiedName name, @Nullable String catalog, @Nullable String schema) {
    List<String> parts = Lists.reverse(name.getParts());
    String inSchema = parts.size() > 1 ? parts.get(1) : schema;
    String inCatalog = parts.size() > 2 ? parts.get(2) : catalog;
    return inSchema == null || inCatalog == null || inSchema.isEmpty() || inCatalog.isEmpty()
        ? Optional.empty()
        : Optional.of(new CatalogSchemaTableName(inCatalog, inSchema, parts.get(0)));
  }

  /** That of a table of the lake. */
  public static String policyName(CatalogSchemaTableName table) {
    SchemaTableName name = table.getSchemaTableName();
    return Qualifier.TABLE.name(
        String.join(".", table.getCatalogName(), name.getSchemaName(), name.getTableName()));
  }

  public static String quoted(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }
}
