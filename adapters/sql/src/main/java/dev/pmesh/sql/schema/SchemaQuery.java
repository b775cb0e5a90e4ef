package dev.pmesh.sql.schema;

import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A query about the schema, such as psql's {@code \d} and a driver's metadata calls send.
 *
 * <p>It is not traced, but kept from reaching any row. It must run with only {@code pg_catalog} on
 * the search path, so that each table or function that it uses is either built in or qualified by a
 * schema. The caller must then refuse it if one of its {@link #qualifiers} is a schema, or one of
 * its {@link #strangers} is a built-in relation or a built-in function that is not immutable.
 */
public final class SchemaQuery {
  private static final String BUILT_IN = "pg_catalog";
  private static final String STANDARD = "information_schema";

  private final Tokens tokens;
  private final HiddenTables hidden;
  private final Template template;
  private final KeyedCatalogs keyed;
  private final Set<String> strangers = new TreeSet<>();
  private final Set<String> qualifiers = new TreeSet<>();
  private final Set<String> screens = new TreeSet<>();
  private boolean readsCatalogs;

  private SchemaQuery(Tokens tokens, HiddenTables hidden) {
    this.tokens = tokens;
    this.hidden = hidden;
    this.template = new Template(tokens);
    this.keyed = new KeyedCatalogs(template, hidden);
    for (int at = 0; at < tokens.size(); at++) {
      if (tokens.get(at).isName()) {
        at = read(at);
      }
    }
    ObjectNames.resolve(template);
    template.shareParameters();
  }

  /** The statement as such a query, if it reads a catalog, or only asks about the session. */
  public static Optional<SchemaQuery> of(Tokens tokens) {
    if (tokens.size() > Limits.TOKENS || !tokens.is(tokens.afterWith(), "select")) {
      return Optional.empty();
    }
    SchemaQuery query = new SchemaQuery(tokens, HiddenTables.NONE);
    return query.readsCatalogs || query.asksAboutTheSession() || query.namesGivenTypes()
        ? Optional.of(query)
        : Optional.empty();
  }

  /** The same query, as if some tables were not there. */
  public SchemaQuery without(HiddenTables tables) {
    return new SchemaQuery(tokens, tables);
  }

  /** The names that are not known to be harmless. Most are columns, aliases and keywords. */
  public Set<String> strangers() {
    return strangers;
  }

  /** The names that stand before a dot. */
  public Set<String> qualifiers() {
    return qualifiers;
  }

  /** The built-in views whose definitions {@link #analysis} needs. */
  public List<String> views() {
    return screens.stream().map(Catalogs::printingView).filter(Objects::nonNull).toList();
  }

  /**
   * It has no scans, and its result's columns are not known.
   *
   * @param definitions of the {@link #views}, as the server prints them
   */
  public Analysis analysis(Map<String, String> definitions) {
    // As a subquery, it can neither write nor make a table.
    String with =
        screens.isEmpty()
            ? ""
            : screens.stream()
                .map(name -> Catalogs.screen(name, definitions, hidden))
                .collect(Collectors.joining(", ", "WITH ", " "));
    Sql.Builder out = Sql.builder().add(with + "SELECT * FROM (");
    template.print(new Span(0, tokens.size()), Rewrite.NONE, out);
    Sql sql = out.add(") q").build();
    return new Analysis(
        Analysis.Kind.SCHEMA_QUERY,
        List.of(),
        List.of(),
        List.of(),
        null,
        List.of(),
        null,
        List.of(),
        tokens.parameterCount(),
        false,
        false,
        false,
        tokens.mayReadTheClock(),
        false,
        false,
        false,
        false,
        false,
        rewrite -> sql);
  }

  /** Takes in the name at an index, and gives the last index that belongs to it. */
  private int read(int from) {
    String first = tokens.name(from);
    boolean dotted = tokens.is(from + 1, ".");
    boolean qualified = dotted && tokens.get(from + 2).isName();
    if (qualified && first.equals(STANDARD) && Catalogs.isStandard(tokens.name(from + 2))) {
      return relation(new Span(from, from + 3), tokens.name(from + 2));
    }
    int at = qualified && first.equals(BUILT_IN) ? from + 2 : from;
    String name = tokens.name(at);
    // An operator's name may follow the built-in schema's.
    if (tokens.is(at + 1, ".") && (at > from || !name.equals(BUILT_IN))) {
      qualifiers.add(name);
    }
    if (Catalogs.isRelation(name)) {
      return relation(new Span(from, at + 1), name);
    } else if (!onPublicPath(from, at, name) && !Catalogs.isFunction(name)) {
      strangers.add(name);
    }
    return at;
  }

  /** Gives the last index that it has taken in. */
  private int relation(Span span, String name) {
    readsCatalogs = true;
    OptionalInt end = keyed.filter(span, name);
    if (end.isEmpty() && (Catalogs.hasScreen(name) || hidden.condition(name) != null)) {
      screens.add(name);
      template.replace(span, Sql.quote(name));
    }
    return end.orElse(span.to()) - 1;
  }

  /** Has a function answer as it would with {@code public} on the search path. */
  private boolean onPublicPath(int from, int at, String name) {
    boolean call = tokens.is(at + 1, "(");
    Span whole = new Span(from, call ? tokens.partner(at + 1) + 1 : at + 1);
    String visible = call ? Catalogs.visible(name) : null;
    if (visible != null) {
      template.replace(new Span(from, at + 1), "(");
      template.append(whole.to() - 1, (rewrite, out) -> out.add(" IN (" + visible + "))"));
    } else if (call && Catalogs.printsNames(name)) {
      template.replace(new Span(from, at + 1), "pmesh." + name);
    } else if (name.equals("current_schema") && !tokens.is(from - 1, "as")) {
      template.replace(whole, "(SELECT 'public'::name AS \"current_schema\")");
    } else if (name.equals("current_schemas") && call) {
      String path = tokens.is(at + 2, "true") ? "pg_catalog,public" : "public";
      template.replace(whole, "('{" + path + "}'::name[])");
    } else {
      return false;
    }
    return true;
  }

  /** As psql does for {@code \gdesc}. */
  private boolean namesGivenTypes() {
    return IntStream.range(0, tokens.size()).anyMatch(i -> tokens.is(i, "format_type", "("))
        && IntStream.range(0, tokens.size())
            .allMatch(i -> !tokens.is(i, "from") || tokens.is(i + 1, "(", "values"));
  }

  private boolean asksAboutTheSession() {
    return IntStream.range(0, tokens.size()).noneMatch(i -> tokens.is(i, "from"))
        && IntStream.range(0, tokens.size())
            .anyMatch(i -> tokens.get(i).isName() && Catalogs.isAboutTheSchema(tokens.name(i)));
  }
}
