package dev.pmesh.tidewell.store;

import dev.pmesh.tidewell.workload.Workload.Table;
import java.util.List;
import java.util.StringJoiner;

/** Tidewell's statements. A row's {@code truth} is its provenance, kept for the checker. */
public final class Sql {
  private Sql() {}

  /** A workload's names hold no quotes. */
  public static String name(Table table) {
    return '"' + table.name() + '"';
  }

  static String create(Table table) {
    return "CREATE TABLE IF NOT EXISTS "
        + name(table)
        + " (id bigint PRIMARY KEY, payload bytea, truth varbit)";
  }

  public static String select(Table table) {
    return "SELECT payload, truth FROM " + name(table) + " WHERE id = ?";
  }

  public static String insert(Table table) {
    return "INSERT INTO " + name(table) + " (id, payload, truth) VALUES (?, ?, ?)";
  }

  /** Unlike an UPDATE, whose count says whether the row exists, this tells the writer nothing. */
  public static String upsert(Table table) {
    return insert(table)
        + " ON CONFLICT (id) DO UPDATE SET payload = excluded.payload, truth = bitor("
        + name(table)
        + ".truth, excluded.truth)";
  }

  /** A write that takes its {@code truth} as a string, which can be pipelined. */
  public static String withCast(String write) {
    return write.replace("VALUES (?, ?, ?", "VALUES (?, ?, ?::varbit");
  }

  public static String join(List<Table> tables) {
    StringJoiner columns =
        new StringJoiner(", ", "SELECT ", " FROM " + name(tables.get(0)) + " t0");
    StringBuilder joins = new StringBuilder();
    for (int i = 0; i < tables.size(); i++) {
      columns.add("t" + i + ".payload, t" + i + ".truth");
      if (i > 0) {
        joins.append(" JOIN " + name(tables.get(i)) + " t" + i + " ON t" + i + ".id = t0.id");
      }
    }
    return columns + joins.toString() + " WHERE t0.id BETWEEN ? AND ?";
  }
}
