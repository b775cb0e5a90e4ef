package dev.pmesh.jdbc.worlds;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What the generator knows of a table or a view. Each has the columns {@code k}, which is usually
 * the key, the integer {@code n} and the text {@code w}. Migrations change it.
 */
final class Relation {
  /** Whether a column is secret only steers the generator. The verdicts do not depend on it. */
  record Column(String name, Type type, boolean secret, boolean generated) {
    static Column open(String name, Type type) {
      return new Column(name, type, false, false);
    }
  }

  final String name;
  final List<Column> columns = new ArrayList<>();
  List<String> key = List.of();

  /** Whether a part of it reads secrets, so that most statements on it will be refused. */
  boolean nosy;

  /** A view's query, or empty for a table. */
  String definition = "";

  Relation(String name) {
    this.name = name;
  }

  void noteDefinition(String ddl) {
    nosy |= ddl.matches("(?s).*(peek|tell|nosy|warn|stamp\\(|query_to_xml|###).*");
  }

  Optional<Column> find(String column) {
    return columns.stream().filter(each -> each.name.equals(column)).findAny();
  }

  Type typeOf(String column) {
    return find(column).orElseThrow().type;
  }

  boolean has(String column) {
    return find(column).isPresent();
  }

  List<Column> open() {
    return columns.stream().filter(column -> !column.secret).toList();
  }

  List<Column> writable() {
    return columns.stream().filter(column -> !column.generated).toList();
  }

  void replace(String column, Column with) {
    columns.replaceAll(each -> each.name.equals(column) ? with : each);
  }

  static String names(List<Column> columns) {
    return columns.stream().map(Column::name).collect(Collectors.joining(", "));
  }
}
