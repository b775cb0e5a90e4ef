package dev.pmesh.sql.schema;

import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Leaves hidden tables out of a catalog by a join, for queries that need its key or its system
 * columns. A query that stands in for it has neither.
 *
 * <p>The catalog and its condition are printed as one piece, so no misreading of the text around
 * them can show a hidden row.
 */
final class KeyedCatalogs {
  private static final Set<String> NEED_THE_TABLE =
      Vocabulary.words("group tableoid ctid xmin xmax cmin cmax");

  /** What may follow an item of FROM that is a side of no join. */
  private static final Set<String> AFTER_AN_ITEM =
      Vocabulary.words(", ) where group having order limit offset union except intersect");

  private static final Set<String> CLAUSES = Vocabulary.words("select from group order ( [");

  private final Template template;
  private final Tokens tokens;
  private final HiddenTables hidden;
  private final boolean wanted;

  KeyedCatalogs(Template template, HiddenTables hidden) {
    this.template = template;
    this.tokens = template.tokens();
    this.hidden = hidden;
    this.wanted =
        !hidden.isEmpty()
            && IntStream.range(0, tokens.size()).anyMatch(at -> isOneOf(at, NEED_THE_TABLE));
  }

  /** Gives the index after the item of FROM that it replaced, if the name plainly starts one. */
  OptionalInt filter(Span name, String catalog) {
    if (!wanted
        || Catalogs.hasScreen(catalog)
        || Catalogs.isStandard(catalog)
        || !startsAnItem(name.from())
        || isRedefined(catalog)) {
      return OptionalInt.empty();
    }
    int at = tokens.skip(name.to(), "as");
    Token word = tokens.get(at);
    boolean aliased = word.isName() && !Vocabulary.isReserved(word);
    int end = aliased ? at + 1 : name.to();
    String alias = Sql.quote(aliased ? word.text() : catalog);
    String condition = hidden.condition(catalog, alias + ".");
    if (condition == null || isOneOf(end, Set.of("(", ".", "*", "as", "tablesample"))) {
      return OptionalInt.empty();
    }
    // A join hides its sides' system columns from a name with no table.
    boolean alone =
        !tokens.is(name.from() - 1, "join")
            && (end == tokens.size() || isOneOf(end, AFTER_AN_ITEM));
    template.replace(
        new Span(name.from(), end),
        (alone ? "%s, %s" : "(%s CROSS JOIN %s)")
            .formatted(
                "pg_catalog." + catalog + " AS " + alias,
                "LATERAL (SELECT WHERE " + condition + ") pmesh_shown_" + end));
    return OptionalInt.of(end);
  }

  private boolean startsAnItem(int name) {
    int at = name - 1;
    if (tokens.is(at, ",")) {
      while (at >= 0 && !isOneOf(at, CLAUSES)) {
        at = tokens.partner(at) - 1;
      }
    }
    return tokens.is(at, "join") || (tokens.is(at, "from") && !tokens.is(at - 1, "distinct"));
  }

  /** Whether a member of a WITH clause may have that name. */
  private boolean isRedefined(String catalog) {
    return IntStream.range(0, tokens.size())
        .filter(at -> tokens.get(at).text().equals(catalog))
        .anyMatch(
            at ->
                tokens.is(at + 1, "(")
                    || (tokens.is(at + 1, "as")
                        && isOneOf(at + 2, Set.of("(", "not", "materialized"))));
  }

  private boolean isOneOf(int at, Set<String> words) {
    return words.stream().anyMatch(word -> tokens.is(at, word));
  }
}
