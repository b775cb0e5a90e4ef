package dev.pmesh.sql;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A table or a view.
 *
 * @param columns the visible columns in order; one that is left out can be neither named nor
 *     reached through {@code *}
 * @param primaryKey empty if there is none
 * @param uniqueColumns those that unique indexes and exclusion constraints depend on, apart from
 *     that key
 * @param keyDefaults the defaults of key columns, with {@code nextval()} for an identity column
 * @param definition a view's query, or null for a table
 * @param unreadable why no statement may touch it (row security, say), or null
 * @param unwritable why no statement may write it (a trigger, say), or null
 */
public record Relation(
    String schema,
    String name,
    List<Column> columns,
    List<String> primaryKey,
    List<String> uniqueColumns,
    Map<String, Default> keyDefaults,
    @Nullable String definition,
    @Nullable String unreadable,
    @Nullable String unwritable) {

  public static final String DEFAULT_SCHEMA = "public";

  /** A column's default, and whether computing it again may give another value. */
  public record Default(String text, boolean isVolatile) {}

  public Relation {
    columns = List.copyOf(columns);
    primaryKey = List.copyOf(primaryKey);
    uniqueColumns = List.copyOf(uniqueColumns);
    keyDefaults = Map.copyOf(keyDefaults);
  }

  public static Relation table(String schema, String name, List<Column> columns, List<String> key) {
    return new Relation(schema, name, columns, key, List.of(), Map.of(), null, null, null);
  }

  /** A view. Columns that are not listed take their names from the query. */
  public static Relation view(String schema, String name, List<Column> columns, String definition) {
    return new Relation(
        schema, name, columns, List.of(), List.of(), Map.of(), definition, null, "it is a view");
  }

  /** The same, with these columns not {@linkplain Column#exact exact}. */
  public Relation withInexact(Set<String> names) {
    List<Column> marked =
        columns.stream()
            .map(
                c ->
                    names.contains(c.name())
                        ? new Column(c.name(), c.type(), false, false, c.derivedFrom())
                        : c)
            .toList();
    return new Relation(
        schema,
        name,
        marked,
        primaryKey,
        uniqueColumns,
        keyDefaults,
        definition,
        unreadable,
        unwritable);
  }

  /** The name in a policy and in reports: with its schema, unless that is {@code public}. */
  public String displayName() {
    return displayName(schema, name);
  }

  /** The same for any object of a schema. */
  public static String displayName(String schema, String name) {
    return schema.equals(DEFAULT_SCHEMA) ? name : schema + "." + name;
  }

  /** The quoted, qualified name. */
  public String sqlName() {
    return Sql.quote(schema) + "." + Sql.quote(name);
  }

  public List<String> columnNames() {
    return columns.stream().map(Column::name).toList();
  }
}
