package dev.pmesh.sql.ddl;

import com.google.common.base.CharMatcher;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Catalog;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Lexer;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables and views that a script would leave in an empty database. Statements that bear on
 * neither, such as grants and data, are passed over.
 */
public final class DdlCatalog implements Catalog {
  private static final Set<String> MODIFIERS =
      Vocabulary.words(
          "or replace global local temp temporary unlogged foreign materialized recursive constraint");
  private static final Set<String> PASSED_OVER =
      Vocabulary.words(
          """
          analyze begin call cluster comment commit delete do end grant insert lock refresh reindex reset
          revoke security select show start truncate update vacuum with
          """);

  private final Map<List<String>, TableDraft> relations = new LinkedHashMap<>();

  private final Predicate<String> pure;

  private DdlCatalog(Predicate<String> pure) {
    this.pure = pure;
  }

  /**
   * Reads a script written by hand or by {@code pg_dump}.
   *
   * @throws IllegalArgumentException with the line of a statement that cannot be understood
   */
  public static DdlCatalog parse(String ddl) {
    return parse(ddl, function -> false);
  }

  /** The same, with the functions that a policy names as pure. */
  public static DdlCatalog parse(String ddl, Predicate<String> pure) {
    DdlCatalog catalog = new DdlCatalog(pure);
    Lexer lexer = new Lexer(ddl, Lexer.Dialect.PSQL);
    for (List<Token> statement = List.of(); ; statement = List.of()) {
      try {
        statement = lexer.nextStatement();
        if (statement.isEmpty()) {
          return catalog;
        }
        catalog.apply(new Tokens(statement), lexer);
      } catch (UntraceableException e) {
        int offset =
            statement.isEmpty()
                ? Math.min(lexer.offset(), ddl.length())
                : statement.get(0).offset();
        int line = 1 + CharMatcher.is('\n').countIn(ddl.substring(0, offset));
        throw new IllegalArgumentException("line " + line + ": " + e.getMessage(), e);
      }
    }
  }

  @Override
  public Optional<Relation> find(@Nullable String schema, String name) {
    return Optional.ofNullable(
            relations.get(List.of(schema == null ? Relation.DEFAULT_SCHEMA : schema, name)))
        .map(TableDraft::relation);
  }

  private void apply(Tokens tokens, Lexer lexer) {
    Span all = new Span(0, tokens.size());
    int kind = 1;
    while (MODIFIERS.contains(tokens.get(kind).text())) {
      kind++;
    }
    boolean relation = tokens.is(kind, "table") || tokens.is(kind, "view");
    int name =
        tokens.skip(
            tokens.skip(tokens.skip(kind + 1, "if", "not", "exists"), "if", "exists"), "only");
    switch (tokens.get(0).text()) {
      case "create" -> {
        if (relation && !(tokens.is(kind + 1, "if") && relations.containsKey(key(tokens, name)))) {
          create(tokens, kind, name);
        } else if (tokens.is(kind, "trigger")) {
          existing(tokens, tokens.find(all, "on") + 1).unwritable = "it has a trigger";
        } else if (tokens.is(kind, "rule")) {
          existing(tokens, tokens.find(all, "to") + 1).unwritable = "it has a rule";
        } else if (tokens.is(kind, "unique", "index")) {
          existing(tokens, tokens.skip(tokens.find(all, "on") + 1, "only")).unique = true;
        }
      }
      case "alter" -> {
        // pg_dump also says ALTER TABLE to set the owner of a sequence.
        if (relation && relations.containsKey(key(tokens, name))) {
          BoundViews views =
              new BoundViews(
                  new Analyzer(this, pure),
                  changesNames(tokens) ? viewsNaming(existing(tokens, name)) : List.of());
          alter(tokens, name);
          views.keep();
        }
      }
      case "drop" -> {
        if (relation) {
          tokens
              .split(new Span(name, all.to()))
              .forEach(one -> relations.remove(key(tokens, one.from())));
        }
      }
      case "set" -> requirePublicPath(tokens);
      case "copy" -> {
        if (tokens.find(all, "from", "stdin") < all.to()) {
          lexer.skipCopyData();
        }
      }
      default -> {
        if (!PASSED_OVER.contains(tokens.get(0).text())) {
          throw tokens.errorAt(0);
        }
      }
    }
  }

  private List<TableDraft> viewsNaming(TableDraft table) {
    String name = table.name.replace("\"", "\"\"");
    return relations.values().stream()
        .filter(view -> view.definition != null && view.definition.contains(name))
        .toList();
  }

  /** Not the owners and constraints, of which a dump has several for each table. */
  private static boolean changesNames(Tokens tokens) {
    Span all = new Span(0, tokens.size());
    return Stream.of("rename", "schema").anyMatch(word -> tokens.find(all, word) < all.to())
        || tokens.split(all).stream()
            .anyMatch(
                action -> {
                  int add = tokens.find(action, "add");
                  return add < action.to() && !tokens.is(add + 1, "constraint");
                });
  }

  /** Under another path, tables would be shown, and looked up in a policy, by the wrong names. */
  private static void requirePublicPath(Tokens tokens) {
    Span all = new Span(0, tokens.size());
    int value = tokens.find(all, "search_path") + 2;
    if (value < all.to()
        && !tokens
            .text(new Span(value, all.to()))
            .matches("default|''|(\"\\$user\" , )?['\"]?public\\b.*")) {
      throw UntraceableException.unsupported("a search_path that does not start with public");
    }
  }

  private void create(Tokens tokens, int kind, int name) {
    List<String> key = key(tokens, name);
    TableDraft draft = new TableDraft(key.get(0), key.get(1));
    int at = tokens.afterDotted(name);
    Span rest = new Span(at, tokens.size());
    int as = tokens.find(rest, "as");
    if (as < rest.to()) {
      derive(tokens, draft, at, as, tokens.is(kind, "view"));
    } else if (tokens.is(at, "partition", "of")) {
      draft.addAll(existing(tokens, at + 2).columns);
    } else {
      int inherits = tokens.find(rest, "inherits");
      for (Span parent :
          inherits < rest.to() ? tokens.split(tokens.inside(inherits + 1)) : List.<Span>of()) {
        draft.addAll(existing(tokens, parent.from()).columns);
        existing(tokens, parent.from()).unreadable = "other tables inherit from it";
      }
      relations.put(key, draft);
      for (Span element : tokens.split(tokens.inside(at))) {
        if (tokens.is(element.from(), "like")) {
          draft.addAll(existing(tokens, element.from() + 1).columns);
        } else {
          draft.add(tokens, element);
          cascades(tokens, element);
        }
      }
    }
    draft.traceGenerated(pure);
    relations.put(key, draft);
  }

  /**
   * A view or CREATE TABLE AS. A materialized view counts as a view: it holds what its query read.
   */
  private void derive(Tokens tokens, TableDraft draft, int list, int as, boolean view) {
    int end = tokens.size();
    for (int tail : List.of(end - 2, end - 3, end - 4)) {
      if (tokens.is(tail, "with") && (tokens.is(end - 1, "data") || tokens.is(end - 1, "option"))) {
        end = tail;
      }
    }
    String query = tokens.text(new Span(as + 1, end));
    List<String> names = tokens.is(list, "(") ? tokens.names(list) : List.of();
    if (view) {
      draft.definition = query.replace("??", "?");
    } else {
      try {
        names =
            Stream.concat(
                    names.stream(),
                    new Analyzer(this, pure).analyze(query).outputs().stream().skip(names.size()))
                .toList();
      } catch (UntraceableException e) {
        draft.unreadable = e.getMessage();
      }
    }
    names.forEach(column -> draft.columns.add(new Column(column, "unknown")));
  }

  private void alter(Tokens tokens, int name) {
    TableDraft draft = existing(tokens, name);
    int at = tokens.afterDotted(name);
    if (tokens.is(at, "rename", "to") || tokens.is(at, "set", "schema")) {
      relations.remove(key(tokens, name));
      draft.name = tokens.is(at, "rename") ? tokens.name(at + 2) : draft.name;
      draft.schema = tokens.is(at, "set") ? tokens.name(at + 2) : draft.schema;
      relations.put(List.of(draft.schema, draft.name), draft);
      return;
    }
    for (Span action : tokens.split(new Span(at, tokens.size()))) {
      draft.alter(tokens, action);
      cascades(tokens, action);
    }
    draft.traceGenerated(pure);
  }

  /** A foreign key with an action makes a write to the table that it references change another. */
  private void cascades(Tokens tokens, Span element) {
    int references = tokens.find(element, "references");
    Span actions = new Span(references, element.to());
    if (tokens.find(actions, "cascade") < actions.to()
        || tokens.find(actions, "set") < actions.to()) {
      existing(tokens, references + 1).unwritable = "a foreign key cascades from it";
    }
  }

  private TableDraft existing(Tokens tokens, int name) {
    TableDraft draft = relations.get(key(tokens, name));
    if (draft == null) {
      throw UntraceableException.unknownTable(String.join(".", tokens.dotted(name)));
    }
    return draft;
  }

  private static List<String> key(Tokens tokens, int name) {
    List<String> parts = tokens.dotted(name);
    return parts.size() == 1
        ? List.of(Relation.DEFAULT_SCHEMA, parts.get(0))
        : parts.subList(parts.size() - 2, parts.size());
  }
}
