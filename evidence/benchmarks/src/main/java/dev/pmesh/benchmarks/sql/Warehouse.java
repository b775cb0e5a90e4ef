package dev.pmesh.benchmarks.sql;

import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/** 25,000 like tables, and joins of them on a range of members. */
final class Warehouse {
  static final int TABLES = 25_000;
  static final int ROWS = 10;

  private Warehouse() {}

  static String ddl(int table) {
    return "CREATE TABLE public.w" + table + " (id bigint PRIMARY KEY, value bigint, note text);";
  }

  static List<Integer> draw(SplittableRandom random, int width) {
    return random.ints(0, TABLES).distinct().limit(width).boxed().toList();
  }

  /** One column from each table, for the members between two parameters. */
  static String join(List<Integer> tables) {
    StringJoiner columns = new StringJoiner(", ", "SELECT ", " FROM w" + tables.get(0) + " t0");
    StringBuilder joins = new StringBuilder();
    for (int i = 0; i < tables.size(); i++) {
      columns.add("t" + i + ".value");
      joins.append(i == 0 ? "" : " JOIN w%d t%d ON t%2$d.id = t0.id".formatted(tables.get(i), i));
    }
    return columns + joins.toString() + " WHERE t0.id BETWEEN ? AND ?";
  }
}
