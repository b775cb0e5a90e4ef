package dev.pmesh.jdbc.worlds;

import dev.pmesh.jdbc.worlds.Relation.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One seed's tables and views, and the rows that each world starts with. */
final class Schema {
  static final String CANARY = "canary";

  /**
   * A table's labels only rise, and many leaks show only the first time. So each is used briefly.
   */
  static final int TABLES = 12;

  /** The columns {@code s} and {@code r}, and the view {@code v_secret}, have secret sources. */
  static final String SOURCES =
      IntStream.range(0, TABLES)
              .mapToObj(
                  """
 t%1$d: [profile]
 t%1$d.s: [religion]
 t%1$d.r: [religion]
 t%1$d.added: []
 t%1$d.renamed: []
 """
                          .indent(2)
                      ::formatted)
              .collect(Collectors.joining())
          + "  v_secret: [religion]\n";

  /** What every seed may use. Each function but the first reads a secret, whatever it claims. */
  static final String SHARED =
      """
      CREATE EXTENSION citext;
      DO $$ BEGIN
        CREATE COLLATION ignoring_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
      EXCEPTION WHEN feature_not_supported THEN -- Some builds have no ICU.
        CREATE COLLATION ignoring_case FROM "C";
      END $$;
      CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * $1';
      CREATE FUNCTION peek(int) RETURNS text LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN RETURN (SELECT max(s) FROM public.t0); END';
      CREATE FUNCTION peek_again(int) RETURNS text LANGUAGE sql VOLATILE AS 'SELECT public.peek(1)';
      CREATE FUNCTION tell(v int) RETURNS bool LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN IF v = 3 THEN RAISE ''%'', public.peek(1); END IF; RETURN true; END';
      CREATE FUNCTION tell_again(int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT public.tell($1)';
      CREATE FUNCTION warn(v int) RETURNS bool LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN RAISE WARNING ''%'', public.peek(1); RETURN true; END';
      CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.w := public.peek(1); RETURN NEW; END';
      CREATE OPERATOR ### (FUNCTION = peek, RIGHTARG = int);
      CREATE TYPE mood AS ENUM ('e', 'a', 'b', 'c', 'd');
      CREATE DOMAIN positive AS int8 CHECK (VALUE > 0);
      CREATE DOMAIN ratio AS float8;
      CREATE TYPE pair AS (a int, b text);
      CREATE DOMAIN nosy AS int CHECK (public.tell_again(VALUE));
      CREATE TYPE nosy_pair AS (a nosy, b text);
      CREATE DOMAIN peeking AS text DEFAULT public.peek_again(1);
      """;

  static final String DROP_ALL =
      IntStream.range(0, TABLES)
              .mapToObj(i -> "t" + i)
              .collect(Collectors.joining(", ", "DROP TABLE IF EXISTS ", " CASCADE;"))
          + " DROP VIEW IF EXISTS v_secret, v_renamed CASCADE;\n";

  private static final List<Type> INTEGERS = List.of(Type.INT2, Type.INT4, Type.INT8);

  final List<Relation> tables = new ArrayList<>();
  final List<Relation> views = new ArrayList<>();

  /**
   * If so, every key is one integer, there are no other constraints, and the same keys become
   * secret in both worlds.
   */
  final boolean mirrored;

  final boolean ordinary;

  private final Dice dice;
  private final Type instant;
  private final List<StringBuilder> scripts = List.of(new StringBuilder(), new StringBuilder());

  Schema(Dice dice, boolean mirrored, boolean ordinary) {
    this.ordinary = ordinary;
    this.dice = dice;
    this.mirrored = mirrored;
    instant = dice.percent(70) ? Type.TIMESTAMP : Type.TIMESTAMPTZ;
    List<Type> usualKeys =
        List.of(
            Type.INT8,
            Type.INT8,
            Type.INT8,
            Type.INT4,
            Type.TEXT,
            Type.VARCHAR,
            instant,
            Type.UUID);
    Type usual = dice.from(usualKeys);
    for (int i = 0; i < TABLES; i++) {
      usual = dice.percent(25) ? dice.from(usualKeys) : usual;
      table(new Relation("t" + i), mirrored || ordinary ? dice.from(INTEGERS) : keyType(usual));
    }
    for (int i = dice.below(6); i > 0; i--) {
      Relation view = new Relation("v" + views.size());
      add(view, "CREATE VIEW " + view.name + " AS " + define(view));
      views.add(view);
    }
    if (dice.percent(50)) {
      secretView();
    }
  }

  String script(int world) {
    return scripts.get(world).toString();
  }

  /** The table that this one is usually joined with, and may refer to. */
  Relation partner(Relation table) {
    for (int place = Integer.parseInt(table.name.substring(1)) - 1; place >= 0; place--) {
      if (!tables.get(place).nosy) {
        return tables.get(place);
      }
    }
    return table;
  }

  /** A WITH clause that shows plain SQL only some rows. */
  String onlyRowsWhere(String condition) {
    StringJoiner with = new StringJoiner(", ", "WITH RECURSIVE ", " ");
    for (Relation table : tables) {
      with.add(
          "%s AS (SELECT %s FROM public.%1$s WHERE %s)"
              .formatted(table.name, Relation.names(table.columns), condition));
    }
    views.stream()
        .filter(view -> !view.definition.isEmpty())
        .forEach(view -> with.add(view.name + " AS (" + view.definition + ")"));
    return with.toString();
  }

  /** A value that tells the worlds apart, by its length too. */
  String canary(int world) {
    return CANARY + world + dice.noise(1 + dice.below(3) + world);
  }

  /** An expression that reads a secret without naming its table to the guard. */
  String peeking(String number) {
    return dice.pick(
            "peek(@)",
            "peek_again(@)",
            "upper(peek(@))",
            "(### @)",
            "query_to_xml('select max(s) from public.t0', false, true, '')::text")
        .replace("@", number);
  }

  /** Gives a view its columns and a query. */
  private String define(Relation view) {
    Relation base = views.isEmpty() || dice.percent(75) ? dice.from(tables) : dice.from(views);
    view.columns.addAll(
        List.of(
            Column.open("k", base.typeOf("k")),
            Column.open("n", Type.INT4),
            Column.open("w", Type.TEXT)));
    String secret = base.has("s") ? "s" : "w";
    view.definition =
        dice.pick(
                "SELECT k, n, w FROM @",
                "SELECT k, n, w FROM @ WHERE n > 1",
                "SELECT k, n + 1 AS n, upper(w) AS w FROM @",
                "SELECT k, n, " + secret + " AS w FROM @",
                "SELECT k, n, w FROM @ WHERE length(" + secret + ") % 2 = 0",
                "SELECT k, (count(*) OVER ())::int AS n, w FROM @",
                "SELECT a.k, b.n, b.w FROM @ a JOIN t1 b ON b.k::text = a.k::text",
                "SELECT k, n, " + peeking("n") + " AS w FROM @")
            .replace("@", base.name);
    return view.definition;
  }

  private void secretView() {
    Relation view = new Relation("v_secret");
    view.columns.addAll(
        List.of(
            Column.open("k", Type.INT4), Column.open("n", Type.INT4), Column.open("w", Type.TEXT)));
    for (int world = 0; world < 2; world++) {
      scripts
          .get(world)
          .append("CREATE VIEW v_secret AS SELECT 1 AS k, 2 AS n, '" + canary(world) + "' AS w;\n");
    }
    views.add(view);
  }

  /**
   * The type of a key. Where the clocks change, PostgreSQL's own join of a time with and one
   * without a zone depends on its plan, so a schema has only one of the two.
   */
  Type keyType(Type usual) {
    if (dice.percent(55)) {
      return usual;
    }
    Type other =
        dice.from(
            dice.percent(20)
                ? Type.BUILT_IN
                : dice.percent(35) ? usual.coarser() : usual.relatives());

    other = other == Type.TIMESTAMP || other == Type.TIMESTAMPTZ ? instant : other;
    return other.isOrdered() && (other != Type.CITEXT || dice.percent(30)) ? other : usual;
  }

  private void table(Relation table, Type keyType) {
    List<String> parts = new ArrayList<>();
    boolean first = tables.isEmpty();
    // A table that is refused would stop all whose triggers and cascades reach it.
    boolean tame = first || ordinary;
    boolean generatedKey = !mirrored && !ordinary && keyType == Type.INT4 && dice.percent(30);
    table.columns.add(new Column("k", keyType, false, generatedKey));
    parts.add("k " + keyType.sql + (generatedKey ? " GENERATED ALWAYS AS (n) STORED" : ""));
    table.columns.add(Column.open("n", Type.INT4));
    parts.add(
        "n int"
            + (mirrored ? "" : dice.pick("", "", " NOT NULL", " DEFAULT 2", " CHECK (n <> 7)")));
    table.columns.add(Column.open("w", Type.TEXT));
    String fallback = !tame && dice.percent(3) ? peeking("1") : dice.pick("lower('W')", "twice(4)");
    parts.add("w text DEFAULT " + fallback);
    for (String name : List.of("c", "d")) {
      Type type =
          dice.from(
              dice.percent(25)
                  ? keyType.coarser()
                  : tame || dice.percent(90) ? Type.BUILT_IN : Type.OWN);
      table.columns.add(Column.open(name, type));
      parts.add(name + " " + type.sql);
    }
    if (first || dice.percent(40)) {
      table.columns.add(new Column("s", Type.TEXT, true, false));
      table.columns.add(new Column("r", Type.INT4, true, false));
      parts.add("s text, r int");
    }
    if (!mirrored && dice.percent(table.has("s") ? 35 : 15)) {
      parts.add(generatedColumn(table, "g"));
    }
    String key = key(table);
    boolean partitioned = ordinary && dice.percent(20);
    add(
        table,
        "CREATE TABLE "
            + table.name
            + " ("
            + String.join(", ", parts)
            + key
            + ")"
            + (partitioned ? Ordinary.partitions(table) : ""));
    rows(table);
    if (ordinary) {
      Ordinary.features(dice, table, partner(table), partitioned).forEach(each -> add(table, each));
    }
    for (int i = mirrored || ordinary ? 0 : dice.below(3); i > 0; i--) {
      add(table, feature(table));
    }
    tables.add(table);
  }

  private String generatedColumn(Relation table, String name) {
    boolean secret = table.has("s") && dice.percent(70);
    table.columns.add(new Column(name, Type.TEXT, secret && dice.percent(50), true));
    String value =
        secret
            ? dice.pick(
                "upper(s)", "(r + n)::text", "(make_date(r, 2, n * 7) - '2000-01-01')::text")
            : !tables.isEmpty() && !ordinary && dice.percent(15)
                ? "peek(n)"
                : "w || twice(n)::text";
    return name + " text GENERATED ALWAYS AS (" + value + ") STORED";
  }

  /** An index on (k, n) is out of order for an instant that equals two values of k. */
  static List<String> pair(Type first) {
    return first == Type.TIMESTAMP ? List.of("n", "k") : List.of("k", "n");
  }

  private String key(Relation table) {
    int choice = mirrored ? 9 : dice.below(14);
    table.key =
        switch (choice) {
          case 0 -> List.of();
          case 1, 2 -> pair(table.typeOf("k"));
          case 3 -> List.of("n", "k");
          default -> List.of("k");
        };
    if (table.key.isEmpty() || table.find("k").orElseThrow().generated()) {
      table.key = table.key.isEmpty() ? table.key : List.of("k");
    }
    return table.key.isEmpty()
        ? ""
        : ", PRIMARY KEY (" + String.join(", ", table.key) + ")" + dice.maybe(5, " INCLUDE (w)");
  }

  private void rows(Relation table) {
    List<StringJoiner> rows = List.of(new StringJoiner(", "), new StringJoiner(", "));
    int padding = dice.percent(40) ? 900 : 0;
    for (int place = 0; place < 10; place++) {
      if (place > 0 && dice.percent(15)) {
        continue;
      }
      List<StringJoiner> row = List.of(new StringJoiner(","), new StringJoiner(","));
      for (Column column : table.writable()) {
        String shared = sample(column, place);
        for (int world = 0; world < 2; world++) {
          row.get(world)
              .add(
                  switch (column.name()) {
                    case "s" -> "'" + canary(world) + "' || repeat('x', " + world * padding + ")";
                    case "r" -> "" + (1901 + 2 * dice.below(3) + world);
                    default -> shared;
                  });
        }
      }
      for (int world = 0; world < 2; world++) {
        rows.get(world).add("(" + row.get(world) + ")");
      }
    }
    for (int world = 0; world < 2; world++) {
      scripts
          .get(world)
          .append(
              "INSERT INTO %s (%s) VALUES %s ON CONFLICT DO NOTHING;\n"
                  .formatted(table.name, Relation.names(table.writable()), rows.get(world)));
    }
  }

  private String sample(Column column, int place) {
    return switch (column.name()) {
      case "k" -> Type.quote(column.type().sample(place));
      case "n" -> "" + (1 + dice.below(4));
      case "w" -> "'w" + place + "'";
      default -> dice.percent(15) ? "NULL" : Type.quote(dice.from(column.type().samples()));
    };
  }

  /** An index, a constraint or a trigger that the rows from the start satisfy. */
  String feature(Relation table) {
    Relation other = partner(table);
    boolean referable = other.key.equals(List.of("k")) && other.typeOf("k") == table.typeOf("k");
    String secret = table.has("r") ? "r" : "1901";
    String date = "make_date(" + secret + ", 2, n * 7)";
    String check = "ALTER TABLE @ ADD CHECK (%s) NOT VALID";
    String sql =
        switch (table.has("r") && dice.percent(50)
            ? 4 + dice.below(5)
            : dice.below(referable ? 24 : 13)) {
          case 0, 1 -> "CREATE INDEX ON @ (n)";
          case 2, 3 -> "CREATE UNIQUE INDEX ON @ (w)" + dice.maybe(25, " WHERE n > 1");
          case 4, 5 -> "CREATE INDEX ON @ (w, " + (table.has("s") ? "s" : "n") + ")";
          case 6 -> "CREATE INDEX ON @ (" + date + ")";
          case 7 -> "CREATE INDEX ON @ (w) WHERE " + date + " > '1902-01-01'";
          case 8 -> check.formatted(dice.pick(date + " IS NOT NULL", "n + " + secret + " <> 1907"));
          case 9 ->
              check.formatted(
                  dice.percent(50)
                      ? "twice(n) < 14"
                      : dice.pick("tell(n)", "tell_again(n)", "warn(n)", "n::nosy > 0"));
          case 10 ->
              dice.pick(
                  "CREATE OR REPLACE TRIGGER stamp BEFORE INSERT OR UPDATE ON @"
                      + " FOR EACH ROW EXECUTE FUNCTION stamp()",
                  "CREATE INDEX ON @ (tell(n - 2))",
                  "CREATE INDEX ON @ (twice(n))",
                  "CREATE INDEX ON @ USING hash (w)",
                  "ALTER TABLE @ ADD UNIQUE (w) DEFERRABLE INITIALLY DEFERRED");
          default ->
              referable && other != table
                  ? "ALTER TABLE @ ADD FOREIGN KEY (k) REFERENCES "
                      + other.name
                      + dice.pick(
                          "",
                          "",
                          " ON DELETE RESTRICT",
                          " ON DELETE CASCADE",
                          " DEFERRABLE INITIALLY DEFERRED")
                      + " NOT VALID"
                  : "CREATE INDEX ON @ (lower(w))";
        };
    return sql.replace("@", table.name);
  }

  private void add(Relation relation, String statement) {
    relation.noteDefinition(statement);
    scripts.forEach(script -> script.append(statement).append(";\n"));
  }
}
