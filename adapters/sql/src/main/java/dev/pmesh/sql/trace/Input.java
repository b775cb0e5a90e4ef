package dev.pmesh.sql.trace;

import dev.pmesh.sql.Column;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A named item of a FROM clause.
 *
 * @param alias empty for a subquery without one, which PostgreSQL allows from version 16
 * @param use null for a subquery, a view, a CTE or a function, whose own reads are all traced
 * @param schema that of a table or view which goes by its own name, and otherwise null
 * @param guessed whether the fields are a function's, which has others if it gives a composite
 * @param renamed whether it is a table or a view whose columns were given other names
 */
record Input(
    String alias,
    List<Field> fields,
    @Nullable TableUse use,
    @Nullable String schema,
    boolean guessed,
    boolean renamed) {
  static Input derived(String alias, List<String> names) {
    return new Input(alias, fields(alias, names), null, null, false, false);
  }

  static Input view(String alias, List<String> names, Relation view, boolean renamed) {
    return new Input(alias, fields(alias, names), null, schema(alias, view), false, renamed);
  }

  static Input function(String alias, List<String> names) {
    // Namesakes can only be reached through a star.
    boolean distinct = Set.copyOf(names).size() == names.size();
    return new Input(alias, fields(alias, names), null, null, distinct, false);
  }

  /** A table, whose columns go by the given names. */
  static Input table(String alias, List<String> names, TableUse use) {
    List<Field> fields = new ArrayList<>();
    for (Column column : use.table.columns()) {
      fields.add(field(alias, names.get(fields.size()), new Field.Origin(use, column)));
    }
    return new Input(
        alias,
        fields,
        use,
        schema(alias, use.table),
        false,
        !names.equals(use.table.columnNames()));
  }

  private static @Nullable String schema(String alias, Relation relation) {
    return alias.equals(relation.name()) ? relation.schema() : null;
  }

  private static List<Field> fields(String alias, List<String> names) {
    return names.stream().map(name -> field(alias, name, null)).toList();
  }

  private static Field field(String alias, String name, Field.@Nullable Origin origin) {
    if (alias.isEmpty()) {
      return new Field(name, Sql.quote(name), null, origin, false);
    }
    return new Field(name, Sql.quote(alias) + "." + Sql.quote(name), alias, origin, false);
  }
}
