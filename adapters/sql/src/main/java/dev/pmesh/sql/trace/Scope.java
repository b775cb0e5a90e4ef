package dev.pmesh.sql.trace;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
  private final Map<String, CommonTable> commonTables = new HashMap<>();

  /** A query of a WITH clause. */
  record CommonTable(List<String> columns, Omissions.Feed feed) {}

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

  /** A recursive one is defined again once its columns are known. */
  @CanIgnoreReturnValue
  CommonTable define(String name, List<String> columns) {
    return commonTables.merge(
        name,
        new CommonTable(columns, new Omissions.Feed()),
        (first, again) -> new CommonTable(columns, first.feed));
  }

  @Nullable CommonTable commonTable(String name) {
    CommonTable found = commonTables.get(name);
    return found != null || parent == null ? found : parent.commonTable(name);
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
