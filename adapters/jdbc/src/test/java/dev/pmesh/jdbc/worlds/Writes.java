package dev.pmesh.jdbc.worlds;

import dev.pmesh.jdbc.worlds.Call.Trait;
import dev.pmesh.jdbc.worlds.Expressions.Use;
import dev.pmesh.jdbc.worlds.Relation.Column;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Writes to one table. No row takes a key that another gives up in the same statement. */
final class Writes {
  private final Draft draft;
  private final Dice dice;
  private final Relation table;
  private final Use target;
  private final Expressions expressions;
  private final Queries parts;
  private final Supplier<String> text;

  /**
   * Makes a generator for one statement.
   *
   * @param text gives the values for {@code w}
   */
  Writes(Draft draft, Relation table, Supplier<String> text) {
    this.draft = draft;
    this.table = table;
    this.text = text;
    dice = draft.dice;
    target = new Use("a", table);
    expressions = new Expressions(draft);
    parts = new Queries(draft, target);
    draft.traits.add(Trait.WRITES);
  }

  String any() {
    int kind = dice.below(20);
    return parts.fill(kind < 8 ? insert() : kind < 17 ? update() : delete());
  }

  /** A change of one row, which is likely to succeed. */
  String simple() {
    return parts.fill(
        switch (dice.below(8)) {
          case 0, 1, 5 -> "DELETE FROM <a> WHERE <key a>";
          case 2 -> "UPDATE <a> SET " + assignKey() + " WHERE <key a>";
          case 3, 4 -> upsert(draft.place());
          default ->
              "UPDATE <a> SET " + moving("n = a.n % 4 + 1") + ", w = " + word() + " WHERE <key a>";
        });
  }

  String ofOneKey() {
    return (dice.percent(35) ? parts.fill(insert()) : simple())
        + dice.maybe(25, " RETURNING a.n, a.w");
  }

  String upsert(int place) {
    String key = draft.value(target.keyType(), () -> target.keyType().sample(place));
    String small = expressions.small();
    return "INSERT INTO %s (k, n, w) VALUES (%s, %s, %s)".formatted(table.name, key, small, word())
        + (table.key.isEmpty() ? "" : onKey() + " DO UPDATE SET n = excluded.n, w = excluded.w");
  }

  String returning(boolean joins) {

    return " "
        + parts.fill(
            dice.pick(
                "RETURNING a.k, a.n, a.w",
                "RETURNING <outputs a>",
                joins ? "RETURNING a.*" : "RETURNING *",
                "RETURNING (SELECT max(b.w) FROM <b> WHERE <tie a b>)",
                "RETURNING a.n, EXISTS (SELECT FROM <b> WHERE <tie a b> AND b.w LIKE 'w%')"));
  }

  private String insert() {
    List<Column> columns =
        table.writable().stream()
            .filter(c -> c.name().matches("[kn]") || dice.percent(c.secret() ? 10 : 65))
            .toList();
    Supplier<String> row =
        () -> columns.stream().map(this::value).collect(Collectors.joining(", ", "(", ")"));
    String into = "INSERT INTO " + table.name + " AS a ";
    if (dice.percent(75)) {
      String rows = dice.percent(75) ? row.get() : row.get() + ", " + row.get();
      return into + "(" + Relation.names(columns) + ") VALUES " + rows + conflict();
    }
    String key = draft.typed(target.keyType(), target.keyType().sample(draft.place()));
    return into
        + "(k, n, w) SELECT "
        + key
        + dice.pick(
            ", 1, max(b.w) FROM <b>",
            ", coalesce(min(b.n), 1), max(<text b>) FROM <b> WHERE <where b>",
            ", count(*) % 4 + 1, 'w' || count(*) FROM <b> WHERE <where b>",
            ", 1, 'seen' WHERE <not> EXISTS (SELECT FROM <b> WHERE <where b>)")
        + conflict();
  }

  private String conflict() {
    String clause = table.key.isEmpty() || dice.percent(30) ? "" : onConflict();
    if (clause.isEmpty() || clause.contains("(w)")) {
      draft.traits.add(Trait.MAY_COLLIDE);
    }
    return clause;
  }

  private String onConflict() {
    String update = " DO UPDATE SET ";
    return switch (dice.below(10)) {
      case 0 -> " ON CONFLICT DO NOTHING";
      case 1 -> onKey() + " DO NOTHING";
      case 2 -> " ON CONFLICT ON CONSTRAINT " + table.name + "_pkey" + update + assignment();
      case 3 -> dice.percent(30) ? " ON CONFLICT (w)" + update + assignment() : "";
      case 4, 5 -> onKey() + update + assignment() + " WHERE <test a>";
      case 6 -> onKey() + update + "w = left(a.w, 12) || excluded.n";
      default -> onKey() + update + assignment();
    };
  }

  private String onKey() {
    return " ON CONFLICT (" + String.join(", ", table.key) + ")";
  }

  private String update() {
    String update = "UPDATE <a> SET ";
    return switch (dice.below(10)) {
      case 0 -> update + assignKey() + " WHERE <key a> <filter a>";
      case 7 -> update + moveIntoFocus();
      case 1 -> update + assignment() + " FROM <b> WHERE <tie a b> AND <keys a> <filter b>";
      case 2 -> update + "w = (SELECT max(<text b>) FROM <b> WHERE <tie a b>) WHERE <key a>";
      case 3 ->
          update
              + moving("(n, w) = (SELECT count(*) % 4 + 1, max(b.w) FROM <b> WHERE <where b>)")
              + " WHERE <key a>";
      case 4, 5, 6 -> update + assignment() + " WHERE <where a>";
      default -> update + assignment() + " WHERE <key a>";
    };
  }

  private String delete() {
    return dice.pick(
        "DELETE FROM <a> WHERE <key a> <filter a>",
        "DELETE FROM <a> WHERE <key a> <filter a>",
        "DELETE FROM <a> WHERE <keys a> AND a.n = <small>",
        "DELETE FROM <a> USING <b> WHERE <tie a b> AND <key a> <filter b>");
  }

  private String assignKey() {
    draft.traits.add(Trait.MOVES_ROWS);
    Type type = target.keyType();
    return "k = " + draft.value(type, () -> type.sample(dice.below(10)));
  }

  private String moveIntoFocus() {
    draft.traits.add(Trait.MOVES_ROWS);
    Type type = target.keyType();
    return "k = "
        + draft.value(type, () -> type.sample(draft.place()))
        + " WHERE a.k = "
        + draft.value(type);
  }

  private String assignment() {
    Column column = dice.from(table.writable());
    if (dice.percent(70) || column.name().equals("k")) {
      column = table.find(dice.pick("n", "w")).orElseThrow();
    }
    String value =
        switch (dice.percent(65) ? "" : column.name()) {
          case "" -> value(column);
          case "n" -> "a.n % 4 + 1";
          case "w" -> "left(<text a>, 20)";
          default -> expressions.operand(column.type().base(), target, 1);
        };
    String assignment = column.name() + " = " + value;
    return column.name().equals("n") ? moving(assignment) : assignment;
  }

  /** An assignment to {@code n}, which some keys hold or are generated from. */
  private String moving(String assignment) {
    if (table.key.contains("n") || table.find("k").orElseThrow().generated()) {
      draft.traits.add(Trait.MOVES_ROWS);
    }
    return assignment;
  }

  private String value(Column column) {
    Type type = column.type();
    if (dice.percent(5)) {
      return dice.pick("DEFAULT", "DEFAULT", "NULL");
    }
    return switch (column.name()) {
      case "k" -> draft.value(type, () -> type.sample(draft.place()));
      // Checks, indexes and generated columns fail on the numbers from 5 to 7.
      case "n" ->
          dice.percent(table.has("r") ? 55 : 85) ? expressions.small() : "" + (5 + dice.below(3));
      case "w" -> draft.dares(table.has("s") ? 60 : 5) ? "'" + dice.noise(2800) + "'" : word();
      default -> draft.value(type);
    };
  }

  private String word() {
    return draft.value(Type.TEXT, text);
  }
}
