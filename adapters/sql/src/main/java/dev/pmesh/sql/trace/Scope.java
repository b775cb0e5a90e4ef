package dev.pmesh.sql.trace;

import dev.pmesh.sql.UntraceableException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names visible at one level of a query; those of outer levels are found through the parent.
 */
final class Scope {
  final Namespace names;
  private final @Nullable Scope parent;
  private final Map<String, List<String>> commonTables = new HashMap<>();

  private Scope(@Nullable Scope parent, Namespace names) {
    this.parent = parent;
    this.names = names;
  }

  static Scope empty() {
    return new Scope(null, new Namespace());
  }

  Scope with(Namespace inner) {
    return new Scope(this, inner);
  }

  void define(String commonTable, List<String> columns) {
    commonTables.put(commonTable, columns);
  }

  @Nullable List<String> commonTable(String name) {
    List<String> columns = commonTables.get(name);
    return columns != null || parent == null ? columns : parent.commonTable(name);
  }

  @Nullable Input findInput(String alias) {
    Input input = names.inputs.get(alias);
    return input != null || parent == null ? input : parent.findInput(alias);
  }

  /** The input that {@code t} or {@code schema.t} names. */
  Input input(List<String> name) {
    Input input = findInput(name.get(name.size() - 1));
    if (input == null
        || name.size() > 2
        || (name.size() == 2 && !name.get(0).equals(input.schema()))) {
      throw UntraceableException.unknownTable(String.join(".", name));
    }
    return input;
  }

  @Nullable Field findField(List<String> name) {
    String column = name.get(name.size() - 1);
    if (name.size() > 1) {
      return Namespace.find(input(name.subList(0, name.size() - 1)).fields(), column);
    }
    Field field = Namespace.find(names.fields, column);
    return field != null || parent == null ? field : parent.findField(name);
  }

  /**
   * For a field that has to be printed as a bare name: hides the columns that the catalog does not
   * list in the tables on the way out to it, since the server would take one of those first.
   */
  void clearWayTo(Field field) {
    if (parent != null && !names.fields.contains(field)) {
      names.encloseTables();
      parent.clearWayTo(field);
    }
  }

  /** Whether the field's qualified name reaches it from here, and no inner alias hides it. */
  boolean reaches(Field field) {
    Input input = field.input() == null ? null : findInput(field.input());
    return input != null && input.fields().contains(field);
  }
}
