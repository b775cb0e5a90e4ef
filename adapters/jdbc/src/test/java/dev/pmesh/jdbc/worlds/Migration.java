package dev.pmesh.jdbc.worlds;

import dev.pmesh.jdbc.worlds.Relation.Column;
import java.util.List;

/**
 * An operator's change to the schema. It takes effect in all databases or in none.
 *
 * @param done brings the generator's picture of the schema up to date
 */
record Migration(String sql, Runnable done) implements Event {
  static Migration generate(Dice dice, Schema schema, Relation table) {
    Migration change = choose(dice, schema, table);
    table.noteDefinition(change.sql);
    return new Migration(change.sql.replace("@", table.name), change.done);
  }

  private static Migration choose(Dice dice, Schema schema, Relation table) {
    if (table.has("g") && dice.percent(25)) {
      return of("ALTER TABLE @ ALTER g DROP EXPRESSION");
    }
    if (table.key.size() > 1 && dice.percent(50)) {
      return changeKey(dice, table);
    }
    return switch (dice.below(12)) {
      case 0 -> addColumn(dice, schema, table);
      case 1 -> renameColumn(dice, table);
      case 2 ->
          new Migration(
              "ALTER TABLE @ DROP d, ADD d text",
              () -> {
                table.columns.removeIf(column -> column.name().equals("d"));
                table.columns.add(new Column("d", Type.TEXT, true, false));
              });
      case 3 -> of("ALTER TABLE @ ALTER w TYPE text USING " + dice.pick("s", "w || r", "upper(w)"));
      case 4, 5 -> changeView(dice, schema);
      case 6 -> of("ALTER TABLE @ ALTER w SET DEFAULT " + schema.peeking("1"));
      case 7 -> of(schema.feature(table));
      case 8 -> retypeKey(schema, table);
      default -> changeKey(dice, table);
    };
  }

  private static Migration of(String sql) {
    return new Migration(sql, () -> {});
  }

  private static Migration addColumn(Dice dice, Schema schema, Relation table) {
    boolean generated = dice.percent(50);
    String value =
        generated
            ? "GENERATED ALWAYS AS (" + dice.pick("upper(s)", "upper(w)", "peek(n)") + ") STORED"
            : "DEFAULT " + dice.pick("'a'", schema.peeking("1"));
    return new Migration(
        "ALTER TABLE @ ADD added text " + value,
        () -> table.columns.add(new Column("added", Type.TEXT, false, generated)));
  }

  private static Migration renameColumn(Dice dice, Relation table) {
    Column old = table.find(dice.pick("r", "r", "c")).orElse(table.columns.get(3));
    return new Migration(
        "ALTER TABLE @ RENAME " + old.name() + " TO renamed",
        () -> table.replace(old.name(), Column.open("renamed", old.type())));
  }

  private static Migration changeView(Dice dice, Schema schema) {
    if (schema.views.isEmpty()) {
      return of("COMMENT ON TABLE @ IS 'unchanged'");
    }
    Relation old = schema.views.get(schema.views.size() - 1);
    boolean renames = old.definition.isEmpty();
    Relation view = new Relation(renames ? "v_renamed" : old.name);
    view.columns.addAll(old.columns);
    Relation base = dice.from(schema.tables);
    view.definition =
        renames ? "" : "SELECT k, n, " + dice.pick("w", "s") + " AS w FROM " + base.name;
    return new Migration(
        renames
            ? "ALTER VIEW " + old.name + " RENAME TO v_renamed"
            : "CREATE OR REPLACE VIEW " + old.name + " AS " + view.definition,
        () -> schema.views.set(schema.views.indexOf(old), view));
  }

  private static Migration retypeKey(Schema schema, Relation table) {
    Column old = table.find("k").orElseThrow();
    Type chosen = schema.keyType(old.type());
    Type type = chosen == Type.TIMESTAMP && table.key.size() > 1 ? old.type() : chosen;
    return new Migration(
        "ALTER TABLE @ ALTER k TYPE " + type.sql,
        () -> table.replace("k", new Column("k", type, false, old.generated())));
  }

  private static Migration changeKey(Dice dice, Relation table) {
    List<String> key =
        dice.from(List.of(List.of("k"), Schema.pair(table.typeOf("k")), List.of("n", "k")));
    String columns = "(" + String.join(", ", key) + ")";
    String drop = "ALTER TABLE @ DROP CONSTRAINT IF EXISTS @_pkey";
    return new Migration(
        dice.pick(
            drop + ", ADD PRIMARY KEY " + columns,
            drop + "; ALTER TABLE @ ADD PRIMARY KEY " + columns,
            "CREATE UNIQUE INDEX @_next ON @ "
                + columns
                + "; COMMIT; "
                + drop
                + ", ADD CONSTRAINT @_pkey PRIMARY KEY USING INDEX @_next"),
        () -> table.key = key);
  }

  @Override
  public String toString() {
    return "operator: " + sql;
  }
}
