package dev.pmesh.jdbc.internal.store;

import dev.pmesh.jdbc.internal.store.Firing.Tie;
import dev.pmesh.jdbc.internal.store.Firing.Touch;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The places where one statement of a trigger's code names a table. It finds their ties only in the
 * plainest forms. In doubt, any row is read.
 *
 * @param items the tokens that are known to name tables
 * @param fields the columns of NEW and OLD, in order, or none if the code lacks those
 * @param transitions the names of all changed rows, if the trigger has such. NEW and OLD then tie
 *     nothing
 */
record Mentions(
    Tokens tokens, Set<Token> items, List<String> fields, List<String> transitions, Table table) {
  private static final Set<String> AFTER_A_LIST = Vocabulary.words("from where on returning into");

  private static final Set<String> AFTER_A_CONDITION =
      Vocabulary.words("returning group order limit into for loop");

  private static final Set<String> AFTER_ONE_TABLE = Vocabulary.words("where group order on");
  private static final Set<String> SET_OPERATIONS = Vocabulary.words("union except intersect");

  List<Touch> touches() {
    boolean unlisted = has(new Span(0, tokens.size()), Set.of("using", "table"));
    List<Touch> all = new ArrayList<>();
    for (int at = 0; at < tokens.size(); at++) {
      Token token = tokens.get(at);
      if (token.isName()
          && token.text().equals(table.relation().name())
          && !tokens.is(at + 1, ".")
          && (unlisted || items.contains(token))) {
        note(at, all);
      }
    }
    return all;
  }

  private void note(int name, List<Touch> all) {
    int before = name - 1;
    while (tokens.is(before, ".")) {
      before -= 2;
    }
    before -= tokens.is(before, "only") ? 1 : 0;
    Item item = item(name);
    String alias = item.alias;
    Span rest = new Span(item.end, endOfLevel(name));
    boolean inserts = tokens.is(before - 1, "insert", "into");
    boolean updates = tokens.is(before, "update");
    boolean merges = tokens.is(before - 1, "merge", "into");
    boolean deletes = tokens.is(before - 1, "delete", "from");
    Set<Tie> ties = Set.of();
    if (inserts) {
      ties = ofInsert(rest);
    } else if (updates && tokens.find(rest, "from") == rest.to()) {
      ties = ofCondition(tokens.find(rest, "where"), rest.to(), alias);
    } else if (tokens.is(before, "from")) {
      ties = ofCondition(rest.from(), rest.to(), alias);
    }
    boolean writes = inserts || updates || merges;
    if (writes) {
      all.add(new Touch(table, true, ties));
    }
    boolean onlyNewRows = inserts && tokens.find(rest, "do", "update") == rest.to();
    if (!(writes || deletes) || (tokens.find(rest, "returning") < rest.to() && !onlyNewRows)) {
      all.add(new Touch(table, false, ties));
    }
  }

  /** How the statement knows a table, and the token after that. */
  private record Item(String alias, int end) {}

  private Item item(int name) {
    int next = tokens.skip(name + 1, "as");
    Token word = tokens.get(next);
    boolean aliased =
        word.isName()
            && (next > name + 1
                || !(Vocabulary.isReserved(word) || word.is("set") || word.is("values")));
    return aliased ? new Item(word.text(), next + 1) : new Item(tokens.get(name).text(), next);
  }

  private int endOfLevel(int from) {
    int at = from;
    while (at < tokens.size() && tokens.partner(at) >= at) {
      at = tokens.partner(at) + 1;
    }
    return at;
  }

  private Set<Tie> ofCondition(int where, int end, String alias) {
    Span all = new Span(Math.min(where + 1, end), end);
    Set<Tie> ties = new HashSet<>();
    if (!tokens.is(where, "where") || first(all, SET_OPERATIONS) < end) {
      return ties;
    }
    // Where a CASE is open, those words may stand inside the condition.
    int last = tokens.find(all, "case") < end ? end : first(all, AFTER_A_CONDITION);
    for (Span one : tokens.conjuncts(new Span(all.from(), last))) {
      int equals = tokens.find(one, "=");
      if (equals < one.to()) {
        Span left = new Span(one.from(), equals);
        Span right = new Span(equals + 1, one.to());
        tie(column(left, alias), field(right), ties);
        tie(column(right, alias), field(left), ties);
      }
    }
    return ties;
  }

  private Set<Tie> ofInsert(Span rest) {
    int at = rest.from();
    List<@Nullable String> columns = new ArrayList<>(table.relation().columnNames());
    if (tokens.is(at, "(")) {
      columns.clear();
      tokens.split(tokens.inside(at)).forEach(name -> columns.add(column(name, "")));
      at = tokens.partner(at) + 1;
    }
    Set<Tie> ties = new HashSet<>();
    List<@Nullable String> given = given(new Span(at, rest.to()));
    for (int i = 0; i < Math.min(columns.size(), given.size()); i++) {
      tie(columns.get(i), given.get(i), ties);
    }
    if (tokens.find(rest, "do", "update") < rest.to()) {
      // The row that it meets is like the proposed one only in what they conflict on.
      int open = tokens.find(rest, "on", "conflict", "(") + 2;
      List<Span> met = open < rest.to() ? tokens.split(tokens.inside(open)) : List.of();
      ties.removeIf(tie -> met.stream().noneMatch(key -> tie.column().equals(column(key, ""))));
    }
    return ties;
  }

  /** The field that each value of an insert's row is, as far as their positions are known. */
  private List<@Nullable String> given(Span rows) {
    int at = rows.from();
    List<Span> values = List.of();
    if (tokens.is(at, "values", "(") && !tokens.is(tokens.partner(at + 1) + 1, ",")) {
      values = tokens.split(tokens.inside(at + 1));
    } else if (tokens.is(at, "select")) {
      values = tokens.split(new Span(at + 1, first(rows, AFTER_A_LIST)));
    }
    List<@Nullable String> given = new ArrayList<>();
    for (Span value : tokens.find(rows, "union") < rows.to() ? List.<Span>of() : values) {
      if (!mayExpand(value)) {
        String field = field(value);
        given.add(field != null ? field : selected(value, rows));
      } else if ((value.to() == value.from() + 3 && isRow(value.from()))
          || (value.to() == value.from() + 1 && readsTransition(rows))) {
        given.addAll(fields);
      } else {
        break;
      }
    }
    return given;
  }

  /** The field that a plain column of a query of one table equals. */
  private @Nullable String selected(Span value, Span query) {
    int name = onlyTable(query);
    String column = name < 0 ? null : column(value, item(name).alias);
    if (column == null || readsTransition(query)) {
      return column != null && fields.contains(column) ? column : null;
    }
    Span rest = new Span(item(name).end, query.to());
    return ofCondition(rest.from(), tokens.find(rest, "on", "conflict"), item(name).alias).stream()
        .filter(tie -> tie.column().equals(column))
        .map(Tie::field)
        .findAny()
        .orElse(null);
  }

  private boolean readsTransition(Span query) {
    int name = onlyTable(query);
    return transitions.contains(tokens.get(name).text()) && !tokens.is(name - 1, ".");
  }

  /** The name of a query's one table, or -1. With a subquery or a window it could mix rows. */
  private int onlyTable(Span query) {
    int from = tokens.find(query, "from") + 1;
    if (!tokens.is(query.from(), "select")
        || !tokens.get(from).isName()
        || has(new Span(query.from() + 1, query.to()), Set.of("select", "table", "over"))) {
      return -1;
    }
    int name = tokens.afterDotted(from) - 1;
    int end = item(name).end;
    return end == query.to() || AFTER_ONE_TABLE.contains(tokens.get(end).text()) ? name : -1;
  }

  private boolean mayExpand(Span value) {
    int last = value.to() - 1;
    while (tokens.is(last, ")")) {
      last--;
    }
    return tokens.is(last, "*") && !tokens.is(last - 1, "(");
  }

  private static void tie(@Nullable String column, @Nullable String field, Set<Tie> ties) {
    if (column != null && field != null) {
      ties.add(new Tie(column, field));
    }
  }

  private @Nullable String column(Span name, String alias) {
    int at = name.from();
    boolean qualified = tokens.get(at).text().equals(alias) && tokens.is(at + 1, ".");
    at += qualified && !isRow(at) ? 2 : 0;
    return at + 1 == name.to() && tokens.get(at).isName() ? tokens.get(at).text() : null;
  }

  /** Takes {@code NEW.f}, {@code OLD.f} and a {@code coalesce} of the two. */
  private @Nullable String field(Span value) {
    int at = value.from();
    if (tokens.is(at, "coalesce", "(") && at + 10 == value.to() && tokens.is(at + 5, ",")) {
      String first = field(new Span(at + 2, at + 5));
      return first != null && first.equals(field(new Span(at + 6, at + 9))) ? first : null;
    }
    String name = tokens.get(at + 2).text();
    return at + 3 == value.to() && isRow(at) && tokens.is(at + 1, ".") && fields.contains(name)
        ? name
        : null;
  }

  private boolean isRow(int at) {
    return !fields.isEmpty() && transitions.isEmpty() && Routine.isRow(tokens, at);
  }

  private int first(Span span, Set<String> words) {
    return words.stream().mapToInt(word -> tokens.find(span, word)).min().orElseThrow();
  }

  /** At any depth. */
  private boolean has(Span span, Set<String> words) {
    return IntStream.range(span.from(), span.to())
        .anyMatch(at -> words.stream().anyMatch(word -> tokens.is(at, word)));
  }
}
