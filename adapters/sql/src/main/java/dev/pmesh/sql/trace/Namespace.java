package dev.pmesh.sql.trace;

import dev.pmesh.sql.UntraceableException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The names that a FROM clause, or a part of one, brings into scope. */
final class Namespace {
  final Map<String, Input> inputs = new LinkedHashMap<>();

  /** What {@code *} stands for, and what unqualified names can mean. */
  final List<Field> fields = new ArrayList<>();

  Namespace add(Input input) {
    if (!input.alias().isEmpty()) {
      name(input);
    }
    fields.addAll(input.fields());
    return this;
  }

  Namespace add(Namespace other) {
    other.inputs.values().forEach(this::name);
    fields.addAll(other.fields);
    return this;
  }

  /** Adds an input that only qualified names can reach. */
  void name(Input input) {
    if (inputs.put(input.alias(), input) != null) {
      throw UntraceableException.syntax(
          "table name \"" + input.alias() + "\" specified more than once");
    }
  }

  /** Has the tables read through subqueries that show only their traced columns. */
  void encloseTables() {
    for (Input input : inputs.values()) {
      if (input.use() != null) {
        input.use().enclose(false);
      }
    }
  }

  boolean holds(TableUse use) {
    return inputs.values().stream().anyMatch(input -> input.use() == use);
  }

  static @Nullable Field find(List<Field> fields, String name) {
    Field found = null;
    for (Field field : fields) {
      if (field.name().equals(name)) {
        if (found != null) {
          throw UntraceableException.ambiguous(name);
        }
        found = field;
      }
    }
    return found;
  }
}
