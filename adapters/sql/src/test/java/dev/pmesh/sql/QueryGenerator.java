package dev.pmesh.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Random queries over the test schema's whole-number columns, with one right answer each. */
final class QueryGenerator {
  private static final Map<String, List<String>> TABLES =
      Map.of(
          "members", List.of("id", "id", "score"),
          "orders", List.of("id", "id", "member", "amount", "rows", "year"),
          "visits", List.of("id", "id", "day"),
          "quakers", List.of("id"),
          "\"Notes\"", List.of("member", "position"));
  private static final List<String> NAMES = TABLES.keySet().stream().sorted().toList();

  private static final String END_OF_JOIN = "/**/";

  private final SplittableRandom random;
  private int aliases;

  QueryGenerator(long seed) {
    random = new SplittableRandom(seed);
  }

  String query() {
    return switch (random.nextInt(6)) {
      case 0 ->
          select(2, List.of())
              + pick(" UNION ", " EXCEPT ALL ", " INTERSECT ")
              + select(1, List.of());
      case 1 ->
          "WITH c AS ("
              + select(2, List.of())
              + ") SELECT x.a, y.id FROM c x, c y WHERE x.id = y.a";
      default -> select(2, List.of());
    };
  }

  /** A query with the columns id and a. */
  private String select(int depth, List<String> outer) {
    List<String> own = new ArrayList<>();
    String from = from(depth, outer, own);
    List<String> all = concat(own, outer);
    String rest =
        " FROM " + from + (random.nextInt(5) == 0 ? "" : " WHERE " + conjunction(depth, all));
    String key = pick(own);
    return switch (random.nextInt(7)) {
      case 0 ->
          "SELECT "
              + key
              + " AS id, sum("
              + pick(own)
              + ") a"
              + rest
              + " GROUP BY "
              + key
              + " HAVING count("
              + pick(own)
              + ") > 0";
      case 1 ->
          "SELECT DISTINCT " + key + " id, count(*) OVER (PARTITION BY " + pick(own) + ") a" + rest;
      case 2 ->
          "(SELECT "
              + key
              + " id, "
              + value(depth, all)
              + " a"
              + rest
              + " ORDER BY "
              + pick(own)
              + ", 1, 2 LIMIT 5)";
      default -> "SELECT " + key + " AS id, " + value(depth, all) + " AS a" + rest;
    };
  }

  private String from(int depth, List<String> outer, List<String> own) {
    StringBuilder from = new StringBuilder(input(depth, outer, own));
    for (int joins = random.nextInt(depth + 1); joins > 0; joins--) {
      List<String> right = new ArrayList<>();
      String kind = pick(" JOIN ", " JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ");
      boolean nested = depth > 1 && random.nextInt(5) == 0;
      String item = nested ? from(1, outer, right) : input(depth, outer, right);
      from.append(kind).append(item.endsWith(END_OF_JOIN) ? "(" + item + ")" : item);
      from.append(" ON ").append(pick(own)).append(" = ").append(pick(right));
      own.addAll(right);
      from.append(random.nextBoolean() ? " AND " + condition(0, own) : "").append(END_OF_JOIN);
    }
    return from.toString();
  }

  private String input(int depth, List<String> outer, List<String> columns) {
    String alias = "t" + aliases++;
    if (depth > 0 && random.nextInt(6) == 0) {
      columns.addAll(List.of(alias + ".id", alias + ".a"));
      return "(" + select(depth - 1, outer) + ") " + alias;
    }
    String table = pick(NAMES);
    TABLES.get(table).forEach(column -> columns.add(alias + "." + column));
    return table + " " + alias;
  }

  private String conjunction(int depth, List<String> columns) {
    String first = condition(depth, columns);
    return random.nextBoolean()
        ? first
        : first + pick(" AND ", " AND ", " OR ") + conjunction(depth, columns);
  }

  private String condition(int depth, List<String> columns) {
    String column = pick(columns);
    return switch (random.nextInt(depth > 0 ? 12 : 9)) {
      case 0 -> column + " = " + constant();
      case 1 -> column + pick(" IN (", " IN (", " NOT IN (") + constant() + ", " + constant() + ")";
      case 2 -> column + pick(" BETWEEN ", " BETWEEN ", " NOT BETWEEN ") + constant() + " AND 9";
      case 3 ->
          constant() + pick(" < ", " <= ") + column + " AND " + column + pick(" < ", " <= ") + "8";
      case 4 -> column + " = ANY (ARRAY[" + constant() + ", 4, 5])";
      case 5, 6 -> column + " = " + pick(columns);
      case 7 ->
          pick("NOT ", "") + column + " = " + constant() + pick(" IS NULL", " IS NOT TRUE", "");
      case 8 -> column + pick(" IS NULL", " IS DISTINCT FROM 3", " <> 4");
      case 9 -> pick("NOT ", "") + "EXISTS (" + select(depth - 1, columns) + ")";
      case 10 -> column + " IN (SELECT s.a FROM (" + select(depth - 1, columns) + ") s)";
      default -> "(" + conjunction(depth - 1, columns) + ")";
    };
  }

  private String value(int depth, List<String> columns) {
    return switch (random.nextInt(depth > 0 ? 6 : 2)) {
      case 0 -> pick(columns);
      case 1 -> pick(columns) + pick(" + ", " * ", " - -") + constant();
      case 2 ->
          "CASE WHEN " + condition(depth - 1, columns) + " THEN " + pick(columns) + " ELSE 0 END";
      case 3 -> "(SELECT max(s.a) FROM (" + select(depth - 1, columns) + ") s)";
      default -> "coalesce(" + value(depth - 1, columns) + ", " + pick(columns) + ")";
    };
  }

  private String constant() {
    int n = random.nextInt(8);
    return random.nextInt(20) == 0
        ? "1 + " + n
        : pick(
            "" + n,
            "(" + n + ")",
            "(" + n + ")::bigint",
            "int8 '" + n + "'",
            "CAST('" + n + "' AS int)");
  }

  private static List<String> concat(List<String> first, List<String> second) {
    List<String> all = new ArrayList<>(first);
    all.addAll(second);
    return all;
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
