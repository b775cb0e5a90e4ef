package dev.pmesh.jdbc.internal.store;

import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.syntax.RareForms;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a trigger's function, with all that it calls, may do to rows. It goes by words alone. In
 * doubt, a word counts as read, and a row as read whole.
 */
final class Routine {
  /** Those of a {@link FunctionBody}'s that can be followed. */
  static final Set<String> COMMANDS = Vocabulary.words("delete insert merge table update");

  /** Stands for every column. */
  private static final String ALL = "*";

  private static final Set<String> BEFORE_A_STATEMENT =
      Vocabulary.words("begin declare then else loop >>");
  private static final Set<String> BEFORE_TARGETS = Vocabulary.words("into strict for foreach");
  private static final Set<String> AFTER_A_STAR = Vocabulary.words("from into ,");
  private static final Set<String> LOCKS = Vocabulary.words("update no share key");

  /**
   * One of its writes.
   *
   * @param columns those that an update may set
   * @param positional whether it is an insert that names no columns
   * @param beforeRow how many values precede {@code NEW.*} or {@code OLD.*}, or -1 with neither
   * @param spreads whether a star, which brings a row's label along, ends at an unknown column
   */
  record Write(
      List<String> table,
      Kind kind,
      Set<String> columns,
      boolean positional,
      int beforeRow,
      boolean spreads) {}

  final List<Write> writes = new ArrayList<>();

  /** The words that may name a table or a view that it reads. */
  final Set<String> relations = new HashSet<>();

  /** Whether it may need the search path to find something. */
  boolean namesOwnObjects;

  private final List<FunctionBody> bodies = new ArrayList<>();
  private final Set<String> fieldsRead = new HashSet<>();
  private final Set<String> fieldsSet = new HashSet<>();
  private final Set<String> results = new HashSet<>();
  private @Nullable FunctionBody ownBody;
  private boolean catches;
  private boolean locks;
  private boolean skipsLocked;

  /** Only the trigger's own function has NEW and OLD. */
  void add(FunctionBody body, boolean own) {
    for (Tokens statement : body.statements) {
      Set<Token> inserted = new HashSet<>();
      for (int at = 0; at < statement.size(); at++) {
        noteWrite(body, statement, at, inserted);
        if (own) {
          noteRow(statement, at);
        }
        catches |= statement.is(at, "exception", "when");
        locks |= statement.is(at, "for") && LOCKS.contains(statement.get(at + 1).text());
        skipsLocked |= statement.is(at, "skip", "locked");
        namesOwnObjects |= statement.get(at).isText() || statement.is(at, "collate");
      }
      if (has(statement, "from", "table", "update", "insert", "merge")) {
        noteRelations(statement, inserted);
      }
    }
    bodies.add(body);
    ownBody = own ? body : ownBody;
  }

  /** Where it names one table, as a trigger of another. */
  List<Firing.Touch> touches(Table named, Relation own, List<String> transitions) {
    Set<String> assigned = set(own);
    // A field that it assigns no longer says whose the row is.
    List<String> fields =
        own.columnNames().stream().map(name -> assigned.contains(name) ? "" : name).toList();
    boolean confined =
        bodies.stream()
            .flatMap(body -> body.statements.stream())
            .allMatch(statement -> onlyInserts(statement, transitions));
    List<Firing.Touch> all = new ArrayList<>();
    for (FunctionBody body : bodies) {
      List<String> known = confined && body.equals(ownBody) ? fields : List.of();
      for (Tokens statement : body.statements) {
        all.addAll(new Mentions(statement, body.items, known, transitions, named).touches());
      }
    }
    return all;
  }

  /** Whether a statement takes these tables' rows nowhere but into the rows that it inserts. */
  private static boolean onlyInserts(Tokens tokens, List<String> tables) {
    Span all = new Span(0, tokens.size());
    int insert = tokens.find(all, "insert", "into");
    return Collections.disjoint(tables, names(tokens, all))
        || (Collections.disjoint(tables, names(tokens, new Span(0, insert)))
            && !has(tokens, "returning"));
  }

  /** How it could go on after a conflict, whose label only an error carries. */
  Optional<String> hiddenConflict() {
    if (skipsLocked) {
      return Optional.of("it uses SKIP LOCKED");
    }
    return catches && (locks || !writes.isEmpty())
        ? Optional.of("it catches errors, and writes or locks rows: use ON CONFLICT")
        : Optional.empty();
  }

  /** The columns of NEW and OLD that it reads. */
  Set<String> read(Relation table) {
    return columns(table, fieldsRead);
  }

  /** Those that it assigns. */
  Set<String> set(Relation table) {
    return columns(table, fieldsSet);
  }

  /** Whether, before a row is written, it lets that go ahead under the same key and label. */
  boolean keepsRow(Relation table, Kind kind) {
    return results.equals(Set.of(kind == Kind.DELETE ? "old" : "new"))
        && !fieldsSet.contains(ALL)
        && table.primaryKey().stream().noneMatch(fieldsSet::contains);
  }

  /** The columns that it reads of a table which it knows by some name. */
  Set<String> columnsOf(String name, Relation table) {
    Set<String> words = new HashSet<>();
    for (FunctionBody body : bodies) {
      for (Tokens statement : body.statements) {
        Set<String> own = names(statement, new Span(0, statement.size()));
        if (own.contains(name)) {
          words.addAll(takesWholeRows(body, statement, name, table) ? Set.of(ALL) : own);
        }
      }
    }
    return columns(table, words);
  }

  private static Set<String> columns(Relation table, Set<String> words) {
    return table.columnNames().stream()
        .filter(column -> words.contains(ALL) || words.contains(column))
        .collect(Collectors.toSet());
  }

  /** Unless each use of the name, and of its aliases, is plainly for one column. */
  private static boolean takesWholeRows(
      FunctionBody body, Tokens tokens, String name, Relation table) {
    Set<String> aliases = new HashSet<>(Set.of(name));
    Set<Integer> declarations = new HashSet<>();
    for (int at = 0; at < tokens.size(); at++) {
      if (tokens.get(at).text().equals(name) && body.items.contains(tokens.get(at))) {
        declarations.add(at);
        int alias = tokens.skip(tokens.skip(at + 1, "*"), "as");
        Token next = tokens.get(alias);
        if (next.isName()
            && !Vocabulary.isReserved(next)
            && !(next.is("set") && has(tokens, "update"))) {
          aliases.add(next.text());
          // With a list of names after it, the columns go by those.
          declarations.add(tokens.is(alias + 1, "(") ? at : alias);
        }
      }
    }
    for (int at = 0; at < tokens.size(); at++) {
      boolean star = tokens.is(at, "*") && AFTER_A_STAR.contains(tokens.get(at + 1).text());
      boolean row =
          aliases.contains(tokens.get(at).text())
              && !declarations.contains(at)
              && !isField(tokens, at)
              && !(tokens.is(at + 1, ".")
                  && table.columnNames().contains(tokens.get(at + 2).text()));
      if (star || row) {
        return true;
      }
    }
    return has(tokens, "natural", "table", "returning", "only") || RareForms.in(tokens).isPresent();
  }

  private void noteRelations(Tokens tokens, Set<Token> inserted) {
    for (int at = 0; at < tokens.size(); at++) {
      if (tokens.get(at).isName() && !isField(tokens, at) && !inserted.contains(tokens.get(at))) {
        relations.add(tokens.get(at).text());
      }
    }
  }

  private void noteWrite(FunctionBody body, Tokens tokens, int at, Set<Token> inserted) {
    boolean inserts = tokens.is(at, "insert", "into");
    boolean merges = tokens.is(at, "merge", "into");
    boolean deletes = tokens.is(at, "delete", "from");
    boolean updates =
        tokens.is(at, "update")
            && !tokens.is(at + 1, "set")
            && !Set.of("for", "key", ".").contains(tokens.get(at - 1).text());
    int from = tokens.skip(at + (updates ? 1 : 2), "only");
    if (!(inserts || merges || deletes || updates) || !tokens.get(from).isName()) {
      return;
    }
    List<String> table = tokens.dotted(from);
    Span rest = new Span(tokens.afterDotted(from), tokens.size());
    body.items.add(tokens.get(rest.from() - 1));
    if (inserts || merges) {
      int list = rest.from() + (tokens.is(rest.from(), "as") ? 2 : 0);
      boolean listed =
          tokens.is(list, "(") && (tokens.is(list + 2, ",") || tokens.is(list + 2, ")"));
      int beforeRow = beforeRow(tokens, list, rest.to());
      int[] stars = stars(tokens, list, rest.to());
      boolean endsWithRow = stars.length == 1 && beforeRow >= 0 && !tokens.is(stars[0] + 1, ",");
      boolean spreads = stars.length > 0 && !endsWithRow;
      writes.add(new Write(table, Kind.INSERT, Set.of(), !listed, beforeRow, spreads));
    }
    if (inserts && !has(tokens, "conflict", "returning")) {
      inserted.add(tokens.get(rest.from() - 1));
    }
    if (updates || merges || (inserts && has(tokens, "update"))) {
      Span set = updates ? new Span(rest.from(), tokens.find(rest, "where")) : rest;
      writes.add(new Write(table, Kind.UPDATE, names(tokens, set), false, -1, false));
    }
    if (deletes || merges) {
      writes.add(new Write(table, Kind.DELETE, Set.of(), false, -1, false));
    }
  }

  /** Those under EXISTS give no column. */
  private static int[] stars(Tokens tokens, int from, int to) {
    return IntStream.iterate(
            from,
            at -> at < to,
            at -> tokens.is(at, "exists", "(", "select") ? tokens.partner(at + 1) : at + 1)
        .filter(at -> expands(tokens, at))
        .toArray();
  }

  /** Whether it stands for all the columns of a row. */
  private static boolean expands(Tokens tokens, int at) {
    return tokens.is(at, "table")
        || tokens.is(at - 1, ".", "*")
        || (tokens.is(at, "*") && AFTER_A_STAR.contains(tokens.get(at + 1).text()));
  }

  private static int beforeRow(Tokens tokens, int from, int to) {
    int values = 0;
    for (int at = from; at < to; at = tokens.partner(at) + 1) {
      if (tokens.is(at, "(") && (at == from || tokens.is(at - 1, "values"))) {
        return beforeRow(tokens, at + 1, tokens.partner(at));
      } else if (tokens.is(at, ".", "*") && (isRow(tokens, at - 1) || isRow(tokens, at - 2))) {
        return values;
      } else if (tokens.is(at, ",")) {
        values++;
      }
    }
    return -1;
  }

  private void noteRow(Tokens tokens, int at) {
    if (tokens.is(at, "return")) {
      results.add(at + 2 == tokens.size() ? tokens.get(at + 1).text() : ALL);
    }
    if (!isRow(tokens, at) || (tokens.is(at - 1, "return") && at + 1 == tokens.size())) {
      return;
    }
    String field = tokens.is(at + 1, ".") ? tokens.get(at + 2).text() : ALL;
    boolean starts = at == 0 || BEFORE_A_STATEMENT.contains(tokens.get(at - 1).text());
    int end = tokens.afterDotted(at);
    if (starts || isTarget(tokens, at) || tokens.is(at - 1, ".") || has(tokens, "diagnostics")) {
      fieldsSet.add(field);
    }
    // After the THEN of a CASE, an equals sign may compare.
    boolean assigns = tokens.is(end, ":", "=") || (tokens.is(end, "=") && !has(tokens, "case"));
    if (!(starts && assigns)) {
      fieldsRead.add(field);
    }
  }

  /** Whether it is in the list after INTO or FOR. */
  private static boolean isTarget(Tokens tokens, int at) {
    int first = at;
    while (tokens.is(first - 1, ",") || tokens.is(first - 1, ".")) {
      first -= 2;
    }
    return BEFORE_TARGETS.contains(tokens.get(first - 1).text());
  }

  static boolean isRow(Tokens tokens, int at) {
    return tokens.get(at).isName() && Set.of("new", "old").contains(tokens.get(at).text());
  }

  private static boolean isField(Tokens tokens, int at) {
    return tokens.is(at - 1, ".") && isRow(tokens, at - 2);
  }

  private static boolean has(Tokens tokens, String... words) {
    return IntStream.range(0, tokens.size())
        .anyMatch(at -> List.of(words).contains(tokens.get(at).text()));
  }

  private static Set<String> names(Tokens tokens, Span span) {
    return IntStream.range(span.from(), span.to())
        .mapToObj(tokens::get)
        .filter(Token::isName)
        .map(Token::text)
        .collect(Collectors.toSet());
  }
}
