package dev.pmesh.jdbc.worlds;

import static dev.pmesh.jdbc.worlds.Expressions.asText;

import dev.pmesh.jdbc.worlds.Call.Trait;
import dev.pmesh.jdbc.worlds.Catalogue.Kind;
import dev.pmesh.jdbc.worlds.Expressions.Use;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Queries, from forms in which {@code <where a>} and its like stand for generated parts. */
final class Queries {
  private static final Pattern PART = Pattern.compile("<([a-z]+)(?: ([abc]))?(?: ([abc]))?>");

  private static final String[] SIMPLE = {
    "SELECT <outputs a> FROM <a> WHERE <where a>",
    "SELECT a.k, a.n, a.w FROM <a> WHERE <where a>",
    "SELECT a.k, a.n, a.w FROM <a> WHERE <key a> <filter a>",
    "SELECT <outputs a> FROM <a> WHERE <key a>",
  };

  private static final String[] ONE_TABLE = {
    "SELECT * FROM <a> WHERE <where a>",
    "SELECT FROM <a> WHERE <where a>",
    "SELECT <outputs a> FROM <a>",
    "SELECT <output a> AS \"pmesh_label\", a.n k FROM <a> WHERE <where a>",
    "SELECT DISTINCT <text a> FROM <a> WHERE <where a>",
    "SELECT DISTINCT ON (a.n) a.n, <text a> FROM <a> WHERE <where a> ORDER BY 1, 2 <ordered>",
    "<sums>SELECT a.n AS k, <text a> FROM <a> WHERE <where a> ORDER BY k DESC NULLS LAST, 2 <limit> <ordered>",
    "<sums>SELECT a.n FROM <a> WHERE <where a> ORDER BY <text a>, 1 <limit> <ordered>",
    "<sums>SELECT <aggregate a>, <aggregate a> FROM <a> WHERE <where a>",
    "<sums>SELECT a.n, <aggregate a> FROM <a> WHERE <where a> GROUP BY <grouping> HAVING count(*) > 0",
    "<sums>SELECT a.w, a.n, count(*) FROM <a> WHERE <where a> GROUP BY a.k, a.w, ROLLUP (a.n)",
    "<sums>SELECT a.n, count(*) FROM <a> WHERE <where a> GROUP BY a.k",
    "<sums>SELECT a.n, sum(a.n) OVER (), rank() OVER (ORDER BY <text a>) FROM <a> WHERE <where a>",
    "<sums>SELECT count(*) OVER (x RANGE BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES) FROM <a>"
        + " WHERE <where a> WINDOW x AS (PARTITION BY <text a> ORDER BY a.n)",
    "SELECT generate_series(1, 2 * (a.n % 2)) FROM <a> WHERE <keys a>",
    "SELECT unnest(ARRAY[1, 2]) FROM <a> WHERE <where a>",
    "SELECT <rows a> FROM <a> WHERE <where a>",
    "SELECT a.n, e FROM <a>, <rows a> e WHERE <where a>",
    "SELECT e.* FROM <a> LEFT JOIN LATERAL <rows a> WITH ORDINALITY e ON true WHERE <where a>",
    "SELECT a.w, row_to_json(a) FROM <name a> a (w, k, n) WHERE a.k = 2",
    "SELECT k, n FROM <name a> WHERE k = <value a>",
    "SELECT a.w FROM (SELECT * FROM <a> WHERE <where a>) a WHERE <test a>",
    "SELECT a.w FROM (SELECT a.k, a.w, count(*) OVER () AS n FROM <a>) a WHERE <key a> AND a.n > 7",
    "WITH x AS <materialized> (SELECT a.k, a.n FROM <a> ORDER BY a.k, a.n LIMIT 4)"
        + " SELECT count(*) FROM x a WHERE <key a>",
    "WITH RECURSIVE x (i) AS (SELECT a.n FROM <a> WHERE <where a>"
        + " UNION SELECT i - 1 FROM x WHERE i BETWEEN 1 AND 9) TABLE x",
    "SELECT 1 WHERE <not> EXISTS (SELECT FROM <a> WHERE <where a>)",
    "VALUES ((SELECT <aggregate a> FROM <a> WHERE <where a>))",
  };

  private static final String[] KEY_JOINS = {
    "SELECT a.w, b.w, b.n FROM <a> JOIN <b> ON <tie a b> WHERE <keys a>",
    "SELECT a.w, b.w, b.n FROM <a> <join> <b> ON <tie a b> WHERE <key a>",
    "SELECT a.w, b.w FROM <a> <join> <b> USING (k) WHERE k = <value a>",
    "SELECT a.w, b.w FROM <a> JOIN <b> USING (k) WHERE k >= <low b> AND k < <value b>",
  };

  private static final String[] SEVERAL_TABLES = {
    "SELECT <output a>, <output b> FROM <a> <join> <b> ON <tie a b> <filter b> WHERE <where a>",
    "SELECT a.w, b.w, b.n FROM <a>, <b> WHERE <tie a b> AND <where a> <filter b>",
    "SELECT a.w, b.w FROM <a> <join> <b> ON <tie a b> AND <keys b> WHERE <keys a>",
    "SELECT a.w, b.w FROM <a> <join> <b> ON <tie a b> AND <keys a> AND <keys b>",
    "SELECT a.w, b.w FROM <a> <join> <b> ON <tie a b> AND <keys a> WHERE <keys b>",
    "SELECT a.w, b.w FROM <a> <join> (SELECT b.k, b.w FROM <b> WHERE <keys b>) b USING (k)"
        + " WHERE k BETWEEN <value b> AND <value b>",
    "SELECT n, w FROM <a> NATURAL <join> (SELECT b.n, b.w FROM <b> WHERE <keys b>) b WHERE <keys a>",
    "SELECT a.w FROM <a> LEFT JOIN <b> ON <tie a b> WHERE <keys a> AND b.w IS NULL",
    "SELECT b.w, c.w FROM <a> <join> <b> ON <tie a b> <join> <c> ON <tie b c> WHERE <keys a>",
    "SELECT b.w, c.w FROM <a> <join> (<b> <join> <c> ON <tie b c>) ON <tie a b> WHERE <keys a>",
    "<sums>SELECT <aggregate b> FROM <a> CROSS JOIN <b> WHERE <where a> AND <keys b>",
    "SELECT a.w FROM <a> WHERE <keys a> AND <not> EXISTS (SELECT FROM <b> WHERE <tie a b> <filter b>)",
    "SELECT a.w FROM <a> WHERE <not> EXISTS (SELECT FROM <b> WHERE <keys a> AND <keys b>)",
    "SELECT a.w FROM <a> WHERE <keys a> AND a.n <not> IN (SELECT b.n FROM <b> WHERE <where b>)",
    "SELECT a.w FROM <a> WHERE <keys a> AND a.n >= ALL (SELECT b.n FROM <b> WHERE <where b>)",
    "SELECT (SELECT count(*) FROM <b> WHERE <tie a b> AND <keys a>) FROM <a> WHERE <keys a>",
    "SELECT (SELECT max(a.w) FROM <name b> a WHERE a.n > 1) FROM <a> WHERE <keys a>",
    "SELECT l.w FROM <a>, LATERAL (SELECT b.w FROM <b> WHERE <tie a b> ORDER BY 1 LIMIT 1) l"
        + " WHERE <keys a>",
    "SELECT <text a> FROM <a> WHERE <where a> <setop> SELECT <text b> FROM <b> WHERE <where b>",
    "(SELECT a.n FROM <a> WHERE <keys a> ORDER BY 1 <limit>) <setop> (SELECT b.n FROM <b>"
        + " WHERE <keys b>) ORDER BY 1 <ordered>",
    "WITH x AS (SELECT b.k, b.n, b.w FROM <b> WHERE <keys b>) SELECT a.w, b.w FROM <a> <join> x b"
        + " ON <tie a b> WHERE <keys a>",
  };

  private static final String[] LOCKING = {
    "SELECT a.n, a.w FROM <a> WHERE <where a> FOR <lock>",
    "SELECT a.n, a.w FROM <a> WHERE <key a> FOR <lock>",
    "SELECT a.n FROM <a> WHERE <key a> AND <secret a> FOR <lock>",
    "SELECT a.n, a.w FROM <a> WHERE <key a> <filter a> FOR <lock>",
    "SELECT a.w, b.w FROM <a> JOIN <b> ON <tie a b> WHERE <keys a> FOR <lock>",
  };

  private final Draft draft;
  private final Dice dice;
  private final Expressions expressions;
  private final Use[] uses;

  Queries(Draft draft, Use first, Use second) {
    this.draft = draft;
    dice = draft.dice;
    expressions = new Expressions(draft);
    uses = new Use[] {first, second, expressions.use("c")};
  }

  Queries(Draft draft, Use first) {
    this(draft, first, new Expressions(draft).use("b"));
  }

  Queries(Draft draft) {
    this(draft, new Expressions(draft).use("a"));
  }

  String query() {
    int kind = dice.below(20);
    return fill(
        dice.pick(
            kind < 6 ? SIMPLE : kind < 13 ? ONE_TABLE : kind < 19 ? SEVERAL_TABLES : KEY_JOINS));
  }

  String lookup() {
    return fill("SELECT a.n, a.w FROM <a> WHERE <key a>" + dice.maybe(40, " AND a.w LIKE 'w%'"));
  }

  String keyJoin() {
    return fill(dice.pick(KEY_JOINS));
  }

  String locking() {
    draft.traits.add(Trait.WRITES);
    return fill(dice.pick(LOCKING));
  }

  String streamed() {
    Type type = uses[0].keyType();
    int place = draft.focus.place();
    return fill(
        "SELECT a.k, a.n, a.w FROM <a> WHERE a.k BETWEEN %s AND %s"
                .formatted(
                    Type.quote(type.sample(Math.max(0, place - 2))),
                    Type.quote(type.sample(place + 1)))
            + dice.maybe(50, " FOR SHARE"));
  }

  String fill(String form) {
    return PART.matcher(form)
        .replaceAll(
            part ->
                Matcher.quoteReplacement(
                    part.group(2) == null
                        ? word(part.group(1))
                        : part.group(3) == null
                            ? about(part.group(1), use(part.group(2)))
                            : expressions.tie(use(part.group(2)), use(part.group(3)))))
        .strip();
  }

  private Use use(String alias) {
    return uses[alias.charAt(0) - 'a'];
  }

  private String word(String part) {
    return switch (part) {
      case "join" -> dice.pick("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
      case "not" -> dice.maybe(50, "NOT");
      case "setop" -> dice.pick("UNION", "UNION ALL", "INTERSECT", "EXCEPT", "EXCEPT ALL");
      case "materialized" -> dice.pick("", "MATERIALIZED", "NOT MATERIALIZED");
      case "grouping" -> dice.pick("1", "n", "ROLLUP (a.n)", "GROUPING SETS ((a.n), ())");
      case "limit" -> dice.pick("", "LIMIT 1", "LIMIT 2 OFFSET 1", "FETCH FIRST 2 ROWS WITH TIES");
      case "small" -> expressions.small();
      case "lock" ->
          dice.pick("UPDATE", "UPDATE", "SHARE", "NO KEY UPDATE", "KEY SHARE")
              + (dice.percent(6) ? " SKIP LOCKED" : dice.maybe(85, " NOWAIT"));
      case "sums" -> {
        draft.traits.add(Trait.SUMS_UP);
        yield "";
      }
      case "ordered" -> {
        draft.traits.add(Trait.ORDERED);
        yield "";
      }
      default -> use(part).toString();
    };
  }

  private String about(String part, Use use) {
    return switch (part) {
      case "name" -> use.relation().name;
      case "output" -> expressions.output(use);
      case "outputs" -> dice.several(3, () -> expressions.output(use));
      case "text" -> asText(expressions.output(use));
      case "aggregate" -> expressions.aggregate(use);
      case "low" -> draft.key(use.keyType(), () -> 0);
      case "value" -> draft.key(use.keyType());
      case "key" -> expressions.oneKey(use);
      case "keys" -> "(" + expressions.keys(use) + ")";
      case "where" -> expressions.where(use);
      case "secret" -> use.relation().has("r") ? use.of("r") + " % 2 = 0" : "true";
      case "test" -> expressions.test(use);
      case "filter" -> expressions.filter(use);
      case "rows" ->
          draft.dares(100)
              ? expressions.apply(dice.from(draft.catalogue.traced(Kind.ROWS)), use, 1)
              : "generate_series(1, " + use.of("n") + " % 3)";
      default -> throw new IllegalArgumentException(part);
    };
  }
}
