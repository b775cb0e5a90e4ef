package dev.pmesh.sql.syntax;

import com.google.common.base.Splitter;
import dev.pmesh.sql.syntax.Leaf.Role;
import dev.pmesh.sql.syntax.Sketch.Place;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fixed phrases of PostgreSQL and their outlines, in which {@code #} is a constant and {@code %} an
 * opaque leaf. The longest phrase wins, then the one listed first.
 *
 * <p>A phrase is printed as written. So one that can stand where an operand is expected must be
 * something that PostgreSQL cannot read as a column: a reserved word, or words with a parenthesis.
 */
final class Phrases {
  private static final Set<Place> ANYWHERE = EnumSet.allOf(Place.class);
  private static final Set<Place> IN_QUERY = EnumSet.range(Place.QUERY, Place.LIMIT);
  private static final Set<Place> IN_CALL = EnumSet.of(Place.ARGUMENTS, Place.POSITION_ARGUMENTS);

  /** Whether an operand has just ended before the phrase, and whether one has after it. */
  private enum Fix {
    ATOM(false, true),
    PREFIX(false, false),
    INFIX(true, false),
    POSTFIX(true, true);

    final boolean before;
    final boolean after;

    Fix(boolean before, boolean after) {
      this.before = before;
      this.after = after;
    }
  }

  private record Rule(
      List<String> words, Set<Place> places, Fix fix, String outline, Consumer<Sketch> effect) {}

  private static final Map<String, List<Rule>> RULES = new HashMap<>();

  static {
    clauses();
    limits();
    calls();
    windows();
    expressions();
    RULES.values().forEach(r -> r.sort(Comparator.comparingInt(rule -> -rule.words.size())));
  }

  private Phrases() {}

  private static void clauses() {
    Consumer<Sketch> distinct =
        enter(Place.SELECT_LIST).andThen(s -> s.outline.regroupsRows = true);
    // A query's body follows an operand when WITH comes before it.
    for (Fix fix : List.of(Fix.PREFIX, Fix.INFIX)) {
      add(IN_QUERY, fix, "select|select all", "SELECT", enter(Place.SELECT_LIST));
      add(IN_QUERY, fix, "select distinct", "SELECT", distinct);
      add(
          IN_QUERY,
          fix,
          "select distinct on (",
          "SELECT @ (",
          distinct.andThen(open(Place.ARGUMENTS, "),")));
      add(
          IN_QUERY,
          fix,
          "values (",
          "VALUES (",
          enter(Place.QUERY).andThen(open(Place.QUERY, ")")));
    }
    add(IN_QUERY, Fix.PREFIX, "with|with recursive", null, enter(Place.WITH));
    add(Set.of(Place.WITH), Fix.INFIX, "as|as materialized|as not materialized", "AS");
    add(IN_QUERY, Fix.PREFIX, "lateral (", null, open(Place.QUERY, ")"));
    // Before a function it changes nothing.
    add(IN_QUERY, Fix.PREFIX, "lateral", "");
    add(IN_QUERY, Fix.POSTFIX, "with ordinality", "");
    add(IN_QUERY, Fix.INFIX, "from|where|having|on|using", null, enter(Place.QUERY));
    for (String natural : List.of("", "natural ")) {
      for (String kind :
          List.of(
              "",
              "inner ",
              "cross ",
              "left ",
              "right ",
              "full ",
              "left outer ",
              "right outer ",
              "full outer ")) {
        add(IN_QUERY, Fix.INFIX, natural + kind + "join", null, enter(Place.QUERY));
      }
    }
    for (String operation : List.of("union", "intersect", "except")) {
      add(
          IN_QUERY,
          Fix.INFIX,
          "%1$s|%1$s all|%1$s distinct".formatted(operation),
          operation.equals("except") ? "EXCEPT" : "UNION",
          enter(Place.QUERY));
    }
    add(
        IN_QUERY,
        Fix.INFIX,
        "group by|group by all|group by distinct",
        "GROUP BY",
        enter(Place.GROUP_BY));
    add(
        Set.of(Place.GROUP_BY),
        Fix.PREFIX,
        "rollup (|cube (|grouping sets (",
        null,
        open(Place.GROUP_BY, ")"));
    add(IN_QUERY, Fix.INFIX, "order by", null, enter(Place.ORDER_BY));
    add(ANYWHERE, Fix.POSTFIX, "asc|desc|using <|using >|nulls first|nulls last", "");
  }

  /** Calcite limits by literals only, so these expressions go at the end of ORDER BY. */
  private static void limits() {
    for (Set<Place> places : List.of(EnumSet.of(Place.ORDER_BY, Place.LIMIT), IN_QUERY)) {
      String start = places.equals(IN_QUERY) ? "ORDER BY % +" : ", % +";
      add(
          places,
          Fix.INFIX,
          "limit|offset|fetch first|fetch next",
          start,
          enter(Place.LIMIT).andThen(s -> s.outline.summaries.set(s.at)));
    }
    String ends = "row only|rows only|row with ties|rows with ties";
    add(Set.of(Place.LIMIT), Fix.ATOM, "all|" + ends, "#");
    add(Set.of(Place.LIMIT), Fix.POSTFIX, "row|rows|" + ends, "");
  }

  private static void calls() {
    add(
        IN_CALL,
        Fix.PREFIX,
        "distinct|all|both|leading|trailing|from|both from|leading from|trailing from",
        "");
    add(IN_CALL, Fix.INFIX, "from|for|placing|similar|order by", ",");
    add(Set.of(Place.POSITION_ARGUMENTS), Fix.INFIX, "in", ",");
    add(
        ANYWHERE,
        Fix.INFIX,
        "filter ( where|within group ( order by",
        "* % (",
        open(Place.ARGUMENTS, ")"));
  }

  private static void windows() {
    add(IN_QUERY, Fix.INFIX, "window", null, enter(Place.WINDOW_LIST));
    add(Set.of(Place.WINDOW), Fix.INFIX, "partition by|order by", ",");
    add(
        Set.of(Place.WINDOW),
        Fix.INFIX,
        "rows|range|groups|rows between|range between|groups between",
        ",",
        enter(Place.FRAME));
    add(Set.of(Place.FRAME), Fix.ATOM, "unbounded preceding|unbounded following|current row", "#");
    add(
        Set.of(Place.FRAME),
        Fix.POSTFIX,
        "preceding|following|exclude current row|exclude group|exclude ties|exclude no others",
        "");
  }

  private static void expressions() {
    add(ANYWHERE, Fix.ATOM, "null|true|false", "#");
    add(ANYWHERE, Fix.ATOM, "default", "%");
    add(ANYWHERE, Fix.PREFIX, "not", null);
    add(ANYWHERE, Fix.PREFIX, "any (|some (|all (", "# * (", open(Place.QUERY, ")"));
    add(ANYWHERE, Fix.PREFIX, "cast (", "# * (", open(Place.CAST, ")"));
    add(ANYWHERE, Fix.INFIX, "and|or|in|not in|between|not between|=|<|>|<=|>=|<>", null);
    add(ANYWHERE, Fix.INFIX, "!=", "<>");
    add(ANYWHERE, Fix.INFIX, "between symmetric|not between symmetric", "NOT BETWEEN");
    add(ANYWHERE, Fix.INFIX, "is distinct from|is not distinct from", null);
    add(
        ANYWHERE,
        Fix.INFIX,
        "like|not like|ilike|not ilike|similar to|not similar to|escape|overlaps",
        "+");
    add(ANYWHERE, Fix.INFIX, "at time zone", "+ % +");
    add(ANYWHERE, Fix.POSTFIX, "isnull|notnull", "IS NULL");
    for (String value :
        List.of(
            "null",
            "true",
            "false",
            "unknown",
            "document",
            "normalized",
            "nfc normalized",
            "nfd normalized",
            "nfkc normalized",
            "nfkd normalized")) {
      add(ANYWHERE, Fix.POSTFIX, "is " + value + "|is not " + value, "IS NULL");
    }
    add(Set.of(Place.CASE), Fix.PREFIX, "when", "");
    add(Set.of(Place.CASE), Fix.INFIX, "when|then|else", ",");
    add(Set.of(Place.CASE), Fix.POSTFIX, "end", ")", Sketch::close);
  }

  /** Outlines the phrase at the sketch's place, if there is one. */
  static boolean apply(Sketch sketch) {
    for (Rule rule : RULES.getOrDefault(sketch.tokens.get(sketch.at).text(), List.of())) {
      if (rule.fix.before == sketch.afterOperand
          && rule.places.contains(sketch.place())
          && matches(rule, sketch)) {
        int next = sketch.at + rule.words.size();
        String outline = withLeaf(rule.outline, "#", Role.CONSTANT, sketch, next);
        outline = withLeaf(outline, "%", Role.OPAQUE, sketch, next);
        outline = withLeaf(outline, "@", Role.DISTINCT_ON, sketch, next);
        rule.effect.accept(sketch);
        sketch.write(outline, next, rule.fix.after);
        return true;
      }
    }
    return false;
  }

  private static boolean matches(Rule rule, Sketch sketch) {
    for (int i = 0; i < rule.words.size(); i++) {
      if (!sketch.tokens.get(sketch.at + i).is(rule.words.get(i))) {
        return false;
      }
    }
    return true;
  }

  private static String withLeaf(String outline, String mark, Role role, Sketch sketch, int to) {
    return outline.contains(mark) ? outline.replace(mark, sketch.leaf(role, to)) : outline;
  }

  private static Consumer<Sketch> enter(Place place) {
    return sketch -> sketch.enter(place);
  }

  private static Consumer<Sketch> open(Place place, String closer) {
    return sketch -> sketch.open(place, closer);
  }

  private static void add(Set<Place> places, Fix fix, String phrases, @Nullable String outline) {
    add(places, fix, phrases, outline, sketch -> {});
  }

  /** A null outline keeps the phrase as it is. */
  private static void add(
      Set<Place> places,
      Fix fix,
      String phrases,
      @Nullable String outline,
      Consumer<Sketch> effect) {
    for (String phrase : Splitter.on('|').split(phrases)) {
      List<String> words = Splitter.on(' ').splitToList(phrase);
      RULES
          .computeIfAbsent(words.get(0), first -> new ArrayList<>())
          .add(new Rule(words, places, fix, outline == null ? phrase : outline, effect));
    }
  }
}
