package dev.pmesh.sql.ddl;

import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.TypeName;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table or view as the statements so far have left it. */
final class TableDraft {
  private static final Set<String> CONSTRAINTS =
      Vocabulary.words("constraint primary unique foreign check");

  String schema;
  String name;
  final List<Column> columns = new ArrayList<>();
  @Nullable String definition;
  @Nullable String unreadable;
  @Nullable String unwritable;

  /** Whether it has a unique index or an exclusion constraint apart from its key. */
  boolean unique;

  private List<String> key = List.of();
  private final Map<String, String> untraced = new LinkedHashMap<>();

  TableDraft(String schema, String name) {
    this.schema = schema;
    this.name = name;
  }

  Relation relation() {
    return new Relation(
        schema,
        name,
        columns,
        key,
        unique ? columns.stream().map(Column::name).toList() : List.of(),
        Map.of(),
        definition,
        unreadable,
        definition == null ? unwritable : "it is a view");
  }

  /** Adds a column or a constraint, as written in CREATE TABLE or after ADD. */
  void add(Tokens tokens, Span element) {
    int at = element.from();
    boolean constraint =
        CONSTRAINTS.stream().anyMatch(word -> tokens.is(at, word))
            || tokens.is(at, "exclude", "using")
            || tokens.is(at, "exclude", "(");
    int primary = tokens.find(element, "primary", "key");
    unique |= Stream.of("unique", "exclude").anyMatch(w -> tokens.find(element, w) < element.to());
    if (!constraint) {
      int generated = tokens.find(element, "generated", "always", "as", "(");
      if (generated < element.to()) {
        untraced.put(tokens.name(at), tokens.text(tokens.inside(generated + 3)));
      }
      // A child table may declare an inherited column again.
      if (!has(tokens.name(at))) {
        columns.add(new Column(tokens.name(at), type(tokens, at + 1)));
      }
      key = primary < element.to() ? List.of(tokens.name(at)) : key;
    } else if (primary < element.to() && tokens.is(primary + 2, "(")) {
      key = tokens.names(primary + 2);
    }
  }

  /** Finds what new generated columns derive from. Call once all columns of a command are in. */
  void traceGenerated(Predicate<String> pure) {
    Relation table = Relation.table(schema, name, columns, key);
    Analyzer analyzer = new Analyzer((in, named) -> Optional.of(table), pure);
    untraced.forEach(
        (column, expression) -> {
          try {
            Scan scan =
                analyzer
                    .analyze("SELECT " + expression + " FROM " + table.sqlName())
                    .scans()
                    .get(0);
            change(column, columns.get(indexOf(column)).type(), List.copyOf(scan.columns()));
          } catch (UntraceableException e) {
            unreadable = "in the generated column " + column + ", " + e.getMessage();
          }
        });
    untraced.clear();
  }

  private void change(String column, String type, List<String> derivedFrom) {
    columns.set(indexOf(column), new Column(column, type, true, false, derivedFrom));
  }

  void addAll(List<Column> others) {
    others.stream().filter(column -> !has(column.name())).forEach(columns::add);
  }

  /** Applies one action of ALTER TABLE, if it is one that changes columns. */
  void alter(Tokens tokens, Span action) {
    int at = tokens.skip(action.from() + 1, "column");
    if (tokens.is(at, "constraint") && !tokens.is(action.from(), "add")) {
      return;
    }
    switch (tokens.get(action.from()).text()) {
      case "add" -> add(tokens, new Span(tokens.skip(at, "if", "not", "exists"), action.to()));
      case "drop" -> {
        String dropped = tokens.name(tokens.skip(at, "if", "exists"));
        columns.removeIf(
            column -> column.name().equals(dropped) || column.derivedFrom().contains(dropped));
        key = key.contains(dropped) ? List.of() : key;
      }
      case "rename" -> {
        String from = tokens.name(at);
        String to = tokens.name(tokens.expect(at + 1, "to"));
        UnaryOperator<String> renamed = column -> column.equals(from) ? to : column;
        requireColumn(from);
        columns.replaceAll(
            c ->
                new Column(
                    renamed.apply(c.name()),
                    c.type(),
                    true,
                    false,
                    c.derivedFrom().stream().map(renamed).toList()));
        key = key.stream().map(renamed).toList();
      }
      case "alter" -> {
        int type = tokens.skip(at + 1, "set", "data");
        if (tokens.is(type, "type")) {
          Column old = columns.get(indexOf(tokens.name(at)));
          change(old.name(), type(tokens, type + 1), old.derivedFrom());
        }
      }
      case "enable" ->
          unreadable = tokens.is(at, "row", "level") ? "it has row security" : unreadable;
      default -> {}
    }
  }

  private static String type(Tokens tokens, int at) {
    return switch (tokens.get(at).text()) {
      case "smallserial", "serial2" -> "smallint";
      case "serial", "serial4" -> "integer";
      case "bigserial", "serial8" -> "bigint";
      default -> tokens.text(new Span(at, TypeName.read(tokens, at).end()));
    };
  }

  private boolean has(String column) {
    return columns.stream().anyMatch(c -> c.name().equals(column));
  }

  private void requireColumn(String column) {
    if (!has(column)) {
      throw UntraceableException.unknownColumn(name + "." + column);
    }
  }

  private int indexOf(String column) {
    requireColumn(column);
    return columns.stream().map(Column::name).toList().indexOf(column);
  }
}
