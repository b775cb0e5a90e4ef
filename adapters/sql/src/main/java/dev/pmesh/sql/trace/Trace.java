package dev.pmesh.sql.trace;

import dev.pmesh.sql.Catalog;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.RareForms;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** What is gathered about one statement, across its own text and the views that it reads. */
final class Trace {
  final List<TableUse> uses = new ArrayList<>();
  final Set<Relation> views = new LinkedHashSet<>();
  final List<Change> changes = new ArrayList<>();
  final KeyRanges ranges = new KeyRanges();
  final ColumnLineage columns = new ColumnLineage();
  final Matches matches = new Matches();
  final Lineage lineage = new Lineage(columns, matches);
  final Groups groups = new Groups();
  final Omissions omissions = new Omissions();

  /** Whether a FROM clause has an {@code unnest} that may give more columns than are known. */
  boolean unnestsFields;

  /** See {@link dev.pmesh.sql.Analysis#listsRows}. */
  boolean listsRows;

  /** For the functions in FROM that no star has covered yet. */
  final IdentityHashMap<Input, WidthCheck> widthChecks = new IdentityHashMap<>();

  private final Catalog catalog;
  private final Predicate<String> pure;
  private final List<Relation> relations = new ArrayList<>();
  private final List<Outline> outlines = new ArrayList<>();
  private int tokens;
  private int inputs;
  private int depth;
  private int queries;
  private boolean outerJoins;

  Trace(Catalog catalog, Predicate<String> pure) {
    this.pure = pure;
    this.catalog = catalog;
  }

  Outline outline(List<Token> text) {
    tokens += text.size();
    if (tokens > Limits.TOKENS) {
      throw UntraceableException.tooLarge("tokens", Limits.TOKENS);
    }
    Outline outline = new Outline(new Template(new Tokens(text)), pure);
    outlines.add(outline);
    columns.read(outline.template().tokens());
    Set<String> likely = new HashSet<>();
    for (int i = 1; i < text.size() && likely.size() < Limits.INPUTS; i++) {
      if (text.get(i).isName() && (text.get(i - 1).is("join") || text.get(i - 1).is("from"))) {
        likely.add(text.get(i).text());
      }
    }
    catalog.expect(likely);
    return outline;
  }

  Relation relation(List<String> name) {
    String schema = name.size() == 2 ? name.get(0) : null;
    Relation relation =
        catalog
            .find(schema, name.get(name.size() - 1))
            .filter(found -> name.size() <= 2)
            .orElseThrow(() -> missing(name));
    if (relation.unreadable() != null) {
      throw UntraceableException.unsupported(
          relation.displayName() + " (" + relation.unreadable() + ")");
    }
    relations.add(relation);
    return relation;
  }

  private static UntraceableException missing(List<String> name) {
    String text = String.join(".", name);
    return text.startsWith("pg_") || text.startsWith("information_schema.")
        ? UntraceableException.unsupported("the system's " + text)
        : UntraceableException.unknownTable(text);
  }

  TableUse use(Relation table, String alias, boolean target) {
    TableUse use = new TableUse(uses.size(), table, alias, target);
    uses.add(use);
    omissions.add(use.feed);
    return use;
  }

  void countInput() {
    if (++inputs > Limits.INPUTS) {
      throw UntraceableException.tooLarge("inputs", Limits.INPUTS);
    }
  }

  void descend() {
    queries++;
    if (++depth > Limits.QUERY_DEPTH) {
      throw UntraceableException.tooLarge("nested queries and views", Limits.QUERY_DEPTH);
    }
  }

  void ascend() {
    depth--;
  }

  boolean isInQuery() {
    return depth > 0;
  }

  boolean isOutermost() {
    return depth == 1;
  }

  void outerJoin() {
    outerJoins = true;
  }

  boolean innerJoinsOfTables() {
    return !outerJoins && inputs == uses.size();
  }

  int queries() {
    return queries;
  }

  boolean locking() {
    return outlines.stream().anyMatch(Outline::locking);
  }

  boolean advisory() {
    return outlines.stream().anyMatch(Outline::advisory);
  }

  boolean skipsLocked() {
    return outlines.stream().anyMatch(Outline::skipsLocked);
  }

  /** A refusal by name in place of a syntax error, if one of the texts has a rare form. */
  UntraceableException named(UntraceableException error) {
    return outlines.stream()
        .filter(outline -> error.isUnparsed())
        .flatMap(outline -> RareForms.in(outline.template().tokens()).stream())
        .map(UntraceableException::unsupported)
        .findFirst()
        .orElse(error);
  }

  boolean advancesSequence() {
    return outlines.stream().anyMatch(Outline::advancesSequence);
  }

  List<String> pureFunctions() {
    return outlines.stream().flatMap(o -> o.pureFunctions().stream()).distinct().toList();
  }

  /** The checks that need the whole statement. */
  void verify() {
    Set<String> vouched = new HashSet<>();
    for (Outline outline : outlines) {
      outline.requireAllBound();
      // A domain or a cast can run a function. Those of a column's type are judged with its table.
      for (TypeName type : outline.customTypes()) {
        if (vouched.add(type.qualified()) && !isOfAColumn(type)) {
          throw UntraceableException.unsupported("type " + type.name());
        }
      }
    }
  }

  private boolean isOfAColumn(TypeName type) {
    return relations.stream()
        .flatMap(relation -> relation.columns().stream())
        .anyMatch(c -> c.exact() && type.qualified().equals(TypeName.of(c.type()).qualified()));
  }
}
