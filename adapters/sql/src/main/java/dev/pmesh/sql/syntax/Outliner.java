package dev.pmesh.sql.syntax;

import com.google.common.base.Ascii;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Leaf.Role;
import dev.pmesh.sql.syntax.Sketch.Place;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes the outline of whatever is not one of the fixed {@link Phrases}. */
final class Outliner {
  private static final Set<String> CLOCKS =
      Vocabulary.words("current_date current_time current_timestamp localtime localtimestamp");
  private static final Set<String> WINDOW_STARTS =
      Vocabulary.words("partition order rows range groups");
  private static final Set<String> WRITES = Vocabulary.words("insert update delete merge");

  private static final Set<String> AFTER_FROM =
      Vocabulary.words("where group having window order limit offset fetch for");
  private static final Set<String> AFTER_LIST = Vocabulary.words("from union intersect except )");

  /** Keywords that can name a function, though not a column. */
  private static final Set<String> CALLABLE = Vocabulary.words("left right like overlaps");

  private static final Pattern ADVISORY =
      Pattern.compile(
          "pg_(try_)?advisory_(xact_lock|lock|unlock)(_shared)?|pg_advisory_unlock_all");

  private final Sketch sketch;
  private final Tokens tokens;

  Outliner(Sketch sketch) {
    this.sketch = sketch;
    this.tokens = sketch.tokens;
  }

  void run() {
    while (sketch.at < sketch.end) {
      int at = sketch.at;
      if (listStarts() && (isAmong(at, AFTER_LIST) || isAmong(at, AFTER_FROM))) {
        sketch.write(sketch.leaf(Role.NOTHING, at), at, true);
      } else if (sketch.place() == Place.SELECT_LIST
          && sketch.afterOperand
          && isAmong(at, AFTER_FROM)) {
        sketch.enter(Place.QUERY);
        sketch.write("FROM " + sketch.leaf(Role.NOTHING, at), at, true);
      } else if (tokens.is(at, ")") || tokens.is(at, "]")) {
        close(at);
      } else if (!Phrases.apply(sketch)) {
        other(at);
      }
    }
    if (listStarts()) {
      sketch.write(sketch.leaf(Role.NOTHING, sketch.at), sketch.at, true);
    }
  }

  private boolean listStarts() {
    return tokens.is(sketch.at - 1, "select") && !sketch.afterOperand;
  }

  private boolean isAmong(int at, Set<String> words) {
    String word = tokens.get(at).text();
    return words.contains(word) && tokens.is(at, word);
  }

  private void other(int at) {
    Token token = tokens.get(at);
    if (token.type() == Token.Type.OPERATOR && !Vocabulary.OPERATORS.contains(token.text())) {
      throw UntraceableException.unsupported("operator " + token.text());
    } else if (tokens.is(at, "operator", "(") && tokens.is(at + 3, ".")) {
      throw UntraceableException.unsupported("an operator with a schema");
    } else if (sketch.afterOperand && definesColumns(at)) {
      columnDefinitions(at);
    } else if (tokens.is(at, "(")) {
      parenthesis(at);
    } else if (tokens.is(at, "table")) {
      sketch.enter(Place.QUERY);
      sketch.write("SELECT " + sketch.leaf(Role.STAR, at + 1) + " FROM", at + 1, false);
    } else if (sketch.afterOperand) {
      afterOperand(at);
    } else {
      operand(at);
    }
  }

  /** Whether a function's columns are listed here with their types. */
  private boolean definesColumns(int at) {
    return sketch.place() == Place.QUERY
        && tokens.is(at, "(")
        && tokens.get(at + 1).isName()
        && !Vocabulary.isReserved(tokens.get(at + 1))
        && tokens.get(at + 2).isName();
  }

  private void columnDefinitions(int open) {
    StringJoiner names = new StringJoiner(", ", "(", ")");
    for (Span column : tokens.split(tokens.inside(open))) {
      sketch.quote(column.from());
      int end = sketch.type(column.from() + 1).end();
      if (end != column.to()) {
        throw tokens.errorAt(end);
      }
      names.add(sketch.leaf(Role.NAME, end, tokens.name(column.from())));
    }
    sketch.write(names.toString(), tokens.partner(open) + 1, true);
  }

  private void parenthesis(int at) {
    if (sketch.place() == Place.WITH
        && !sketch.afterOperand
        && WRITES.contains(tokens.get(at + 1).text())) {
      throw UntraceableException.unsupported(
          upper(at + 1) + " inside WITH",
          "only the outermost WITH of a query or a write may have one");
    }
    sketch.open(sketch.place() == Place.GROUP_BY ? Place.GROUP_BY : Place.QUERY, ")");
    // Calcite takes "((" for the start of a join and then rejects ORDER BY. An unused CTE, under a
    // name that no statement can have, tells it that a query follows.
    boolean query = tokens.is(at + 1, "(") && isOrderedQuery(at);
    sketch.write(
        query ? "(WITH " + sketch.leaf(Role.NAME, at + 1, "") + " AS (VALUES (1))" : "(",
        at + 1,
        false);
  }

  private boolean isOrderedQuery(int open) {
    Span inside = tokens.inside(open);
    return Stream.of("order", "limit", "offset", "fetch")
        .anyMatch(w -> tokens.find(inside, w) < inside.to());
  }

  private void close(int at) {
    Sketch.Level level = sketch.close();
    if (level.place == Place.CASE || level.place == Place.CAST) {
      throw tokens.errorAt(at);
    }
    boolean empty = level.place == Place.BRACKETS && !sketch.afterOperand;
    String filler = empty ? sketch.leaf(Role.CONSTANT, at + 1) : "";
    sketch.write(filler + level.closer, at + 1, !level.closer.endsWith(","));
  }

  private void afterOperand(int at) {
    Token token = tokens.get(at);
    if (token.type() == Token.Type.OPERATOR
        || (sketch.place() == Place.BRACKETS && (token.is(",") || token.is(":")))) {
      sketch.write("+", at + 1, false);
    } else if (token.is(",")) {
      sketch.write(",", at + 1, false);
    } else if (token.is("::")) {
      TypeName type = sketch.type(at + 1);
      sketch.write("* " + sketch.leaf(Role.TYPE, type.end(), type.name()), type.end(), true);
    } else if (token.is("[")) {
      sketch.open(Place.BRACKETS, ")");
      sketch.write("* " + sketch.leaf(Role.OPAQUE, at + 1) + " (", at + 1, false);
    } else if (token.is("as")) {
      as(at);
    } else if (token.is("collate")) {
      int end = tokens.afterDotted(at + 1);
      String name = tokens.name(at + 1);
      if (end == at + 2 && !PublicPath.isBuiltInCollation(name)) {
        sketch
            .outline
            .template()
            .replace(new Span(at + 1, end), Relation.DEFAULT_SCHEMA + "." + Sql.quote(name));
      }
      sketch.write("* " + sketch.leaf(Role.OPAQUE, end), end, true);
    } else if (tokens.is(at, "over", "(")) {
      window("* " + sketch.leaf(Role.OPAQUE, at + 1) + " (", at + 2);
    } else if (token.is("over")) {
      sketch.quote(at + 1);
      sketch.write("", at + 2, true);
    } else if (token.is("for")) {
      lock(at + 1);
    } else if (token.is(".")) {
      throw UntraceableException.unsupported("selecting a field of a composite value");
    } else {
      requireIdentifier(at);
      alias(at);
    }
  }

  private void as(int at) {
    if (sketch.place() == Place.CAST) {
      TypeName type = sketch.type(at + 1);
      int end = tokens.expect(type.end(), ")");
      sketch.close();
      sketch.write(") * " + sketch.leaf(Role.TYPE, end, type.name()), end, true);
    } else if (sketch.place() == Place.WINDOW_LIST) {
      window("AS (ORDER BY ", tokens.expect(at + 1, "("));
    } else if (definesColumns(at + 1)) {
      sketch.write("AS " + sketch.leaf(Role.NAME, at + 1, ""), at + 1, true);
    } else {
      sketch.write("AS", at + 1, false);
      alias(at + 1);
    }
  }

  private void alias(int at) {
    sketch.quote(at);
    sketch.write(sketch.leaf(Role.NAME, at + 1, tokens.name(at)), at + 1, true);
  }

  /** A window is outlined as a list of its expressions, after one that is always there. */
  private void window(String opening, int inside) {
    Token first = tokens.get(inside);
    boolean refines =
        first.type() == Token.Type.QUOTED
            || (first.isName() && !WINDOW_STARTS.contains(first.text()));
    if (refines) {
      sketch.quote(inside);
    }
    sketch.open(Place.WINDOW, ")");
    sketch.write(opening + sketch.leaf(Role.OPAQUE, inside), refines ? inside + 1 : inside, true);
  }

  private void lock(int from) {
    int at = tokens.skip(tokens.skip(from, "no"), "key");
    at = tokens.expect(at, tokens.is(at, "share") ? "share" : "update");
    if (tokens.is(at, "of")) {
      do {
        sketch.quote(at + 1);
        at += 2;
      } while (tokens.is(at, ","));
    }
    sketch.outline.locking = true;
    sketch.outline.skipsLocked |= tokens.is(tokens.skip(at, "nowait"), "skip", "locked");
    sketch.write("", tokens.skip(tokens.skip(at, "nowait"), "skip", "locked"), true);
  }

  private void operand(int at) {
    Token token = tokens.get(at);
    if (token.type() == Token.Type.STRING
        || token.type() == Token.Type.NUMBER
        || token.type() == Token.Type.PARAMETER) {
      sketch.write(sketch.leaf(Role.CONSTANT, at + 1), at + 1, true);
    } else if (token.is("*")) {
      boolean counts = sketch.place() == Place.ARGUMENTS;
      sketch.write(sketch.leaf(counts ? Role.OPAQUE : Role.STAR, at + 1), at + 1, true);
    } else if (token.type() == Token.Type.OPERATOR
        || (token.is(":") && sketch.place() == Place.BRACKETS)) {
      sketch.write(sketch.leaf(Role.CONSTANT, at + 1) + " +", at + 1, false);
    } else if (token.is("[") && sketch.place() == Place.BRACKETS) {
      sketch.open(Place.BRACKETS, ")");
      sketch.write("(", at + 1, false);
    } else if (tokens.is(at, "array", "[")) {
      sketch.open(Place.BRACKETS, ")");
      sketch.write(sketch.leaf(Role.CONSTANT, at + 2, "array") + " * (", at + 2, false);
    } else if (tokens.is(at, "array", "(") || tokens.is(at, "exists", "(")) {
      sketch.open(Place.QUERY, "))");
      sketch.write(sketch.leaf(Role.OPAQUE, at + 1, token.text()) + " ((", at + 2, false);
    } else if (token.is("case")) {
      sketch.open(Place.CASE, ")");
      sketch.write(sketch.leaf(Role.OPAQUE, at + 1, "case") + " (", at + 1, false);
    } else if (token.type() == Token.Type.WORD && CLOCKS.contains(token.text())) {
      int end = TypeName.modifiers(tokens, at + 1);
      sketch.write(sketch.leaf(Role.OPAQUE, end, token.text()), end, true);
    } else {
      if (!isAmong(at, CALLABLE) || !tokens.is(at + 1, "(")) {
        requireIdentifier(at);
      }
      named(at);
    }
  }

  private void named(int at) {
    List<String> parts = tokens.dotted(at);
    int end = tokens.afterDotted(at);
    int typeEnd = TypeName.read(tokens, at).end();
    if (sketch.place() == Place.WITH || sketch.place() == Place.WINDOW_LIST) {
      alias(at);
    } else if (tokens.get(typeEnd).type() == Token.Type.STRING) {
      String type = sketch.type(at).name();
      end = type.equals("interval") ? TypeName.intervalFields(tokens, typeEnd + 1) : typeEnd + 1;
      sketch.write(sketch.leaf(Role.TYPE, end, type), end, true);
    } else if (tokens.is(end, "(")) {
      call(at, parts, end);
    } else if (tokens.is(at + 1, "=>") && sketch.place() == Place.ARGUMENTS) {
      sketch.quote(at);
      sketch.write("", at + 2, false);
    } else if (tokens.is(at + 1, ":", "=") && sketch.place() == Place.ARGUMENTS) {
      sketch.outline.template().replace(new Span(at, at + 3), Sql.quote(tokens.name(at)) + " =>");
      sketch.write("", at + 3, false);
    } else {
      for (int i = at; i < end; i += 2) {
        sketch.quote(i);
      }
      boolean star = tokens.is(end, ".", "*");
      end += star ? 2 : 0;
      sketch.write(
          sketch.leaf(star ? Role.STAR : Role.NAME, end, parts.toArray(String[]::new)), end, true);
    }
  }

  private void call(int at, List<String> parts, int open) {
    String name = parts.get(parts.size() - 1);
    int inside = open + 1;
    if (parts.size() == 1 && tokens.is(at, name) && Vocabulary.SPECIAL_FORMS.contains(name)) {
      if (name.equals("extract")) {
        inside = tokens.expect(inside + 1, "from");
      } else if (name.equals("trim")) {
        name =
            tokens.is(inside, "leading")
                ? "ltrim"
                : tokens.is(inside, "trailing") ? "rtrim" : "btrim";
      }
    } else {
      boolean inCatalog = parts.size() == 1 || parts.equals(List.of("pg_catalog", name));
      // Qualified, so that a user's function of the same name cannot be the one that runs.
      String qualified = "pg_catalog." + Sql.quote(name);
      if (inCatalog && name.equals(Vocabulary.NEXTVAL)) {
        sequence(tokens.inside(open));
        inside = tokens.partner(open);
      } else if (inCatalog && ADVISORY.matcher(name).matches()) {
        sketch.outline.advisory = true;
        sketch.outline.skipsLocked |= !name.matches("pg_advisory_(xact_)?lock.*|.*_all");
        // No other statement may stand in for this one, and so take the lock twice.
        sketch.outline.regroupsRows = true;
      } else if (!inCatalog
          || !(Vocabulary.FUNCTIONS.contains(name) || readsTimeout(name, inside))) {
        // Nothing says that a pure function is not an aggregate, or gives one row.
        sketch.outline.regroupsRows = true;
        sketch.outline.summaries.set(at, !inCatalog || !Vocabulary.SET_FUNCTIONS.contains(name));
        if (!inCatalog || !Vocabulary.isHarmlessFunction(name)) {
          qualified = sketch.outline.pureFunction(parts);
        }
      }
      sketch.outline.template().replace(new Span(at, open), qualified);
    }
    // In FROM, Calcite rejects a call whose arguments begin with another.
    boolean padded =
        sketch.place() == Place.QUERY && tokens.get(inside).isName() && !tokens.is(inside, "not");
    sketch.open(name.equals("position") ? Place.POSITION_ARGUMENTS : Place.ARGUMENTS, ")");
    String opening = sketch.leaf(Role.OPAQUE, open, name) + " (";
    sketch.write(opening + (padded ? sketch.leaf(Role.OPAQUE, open) + " +" : ""), inside, false);
  }

  /** The only settings that a statement may change, and so read. */
  private boolean readsTimeout(String function, int argument) {
    return function.equals("current_setting")
        && tokens.get(argument).isText()
        && Vocabulary.TIMEOUTS.contains(tokens.get(argument).text().replace("'", ""))
        && (tokens.is(argument + 1, ",") || tokens.is(argument + 1, ")"));
  }

  private void sequence(Span argument) {
    int at = argument.from();
    if (!tokens.get(at).isText() || tokens.skip(at + 1, "::", "regclass") != argument.to()) {
      throw UntraceableException.unsupported("this nextval", "name the sequence with a literal");
    }
    sketch.outline.advancesSequence = true;
    PublicPath.lookUp(sketch.outline.template(), new Span(at, at + 1), "regclass");
  }

  private void requireIdentifier(int at) {
    Token token = tokens.get(at);
    if (token.type() == Token.Type.WORD && Vocabulary.UNTRACEABLE.contains(token.text())) {
      throw UntraceableException.unsupported(upper(at));
    }
    if (!token.isName() || Vocabulary.isReserved(token)) {
      throw tokens.errorAt(at);
    }
  }

  private String upper(int at) {
    return Ascii.toUpperCase(tokens.get(at).text());
  }
}
