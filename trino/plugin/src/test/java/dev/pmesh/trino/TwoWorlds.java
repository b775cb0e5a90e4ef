package dev.pmesh.trino;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs the same made-up statements in two schemas that differ only in their members' faiths. A
 * client that may not have those must see the same in both.
 */
final class TwoWorlds {
  /** What a run has shown the forbidden client of tables that were written. */
  record Tally(int answered, int blocked, int failedWrites) {}

  private static final String[] COLUMNS = {"id", "a", "b", "n"};

  private final Random random;
  private final List<String> tables = new ArrayList<>(List.of("members"));
  private final List<String> views = new ArrayList<>();

  TwoWorlds(long seed) {
    random = new Random(seed);
  }

  /**
   * The policy gives the column b of both schemas' {@code members} a category that the analyst may
   * not have.
   */
  Tally run(Mesh mesh, String one, String other, int steps) throws SQLException {
    int answered = 0;
    int blocked = 0;
    int failedWrites = 0;
    try (Connection writerOne = mesh.connect("etl", "lake/" + one);
        Connection writerOther = mesh.connect("etl", "lake/" + other);
        Connection readerOne = mesh.connect("analyst", "lake/" + one);
        Connection readerOther = mesh.connect("analyst", "lake/" + other)) {
      String fill =
          "CREATE TABLE members AS SELECT id, 'v' || cast(id %% 4 AS varchar) a, %s b, id %% 5 n FROM UNNEST(sequence(1, 40)) t(id)";
      Mesh.run(writerOne, "CREATE SCHEMA " + one);
      Mesh.run(writerOther, "CREATE SCHEMA " + other);
      Mesh.run(writerOne, fill.formatted("'v' || cast(id % 3 AS varchar)"));
      Mesh.run(writerOther, fill.formatted("if(id % 7 = 0, NULL, 'v' || cast(id / 9 AS varchar))"));
      List<String> history = new ArrayList<>();
      for (int step = 0; step < steps; step++) {
        String target =
            step < 2 || random.nextInt(3) > 0 ? "t" + step : pick(tables.subList(1, tables.size()));
        List<String> write = write(target, step < 2);
        history.addAll(write);
        for (String each : write) {
          List<String> outcomes = both(writerOne, writerOther, each, one, other);
          assertThat(outcomes).as(each).allMatch(it -> it.startsWith("[") || it.endsWith("three"));
          failedWrites += outcomes.stream().allMatch(it -> it.startsWith("[")) ? 0 : 1;
        }
        for (String read :
            List.of(
                "SELECT count(*) FROM " + target,
                "SELECT id, a FROM " + target,
                "SELECT %s FROM %s".formatted(pick(List.of(COLUMNS)), target),
                select(false))) {
          List<String> seen = both(readerOne, readerOther, read, one, other);
          assertThat(seen.get(0))
              .as("%s%nafter%n%s", read, String.join("\n", history))
              .isEqualTo(seen.get(1));
          answered += seen.get(0).startsWith("[") && !read.contains("members") ? 1 : 0;
          blocked += seen.get(0).contains("blocked by policy") ? 1 : 0;
        }
      }
    }
    return new Tally(answered, blocked, failedWrites);
  }

  private static List<String> both(
      Connection first, Connection second, String sql, String one, String other) {
    var elsewhere =
        CompletableFuture.supplyAsync(
            () -> outcome(second, sql).replace(other, one), Thread::startVirtualThread);
    return List.of(outcome(first, sql), elsewhere.join());
  }

  private static String outcome(Connection connection, String sql) {
    try {
      return Mesh.run(connection, sql).stream().sorted().toList().toString();
    } catch (SQLException e) {
      return e.getMessage().replaceAll("#\\w+|why \\S+", "");
    }
  }

  private List<String> write(String target, boolean table) {
    if (!tables.contains(target)) {
      if (!table && random.nextInt(5) == 0) {
        String view = "CREATE VIEW %s AS %s".formatted(target, select(true));
        views.add(target);
        return List.of(view);
      }
      // Whether a table exists has no label, so it is made first.
      String fill = select(true);
      tables.add(target);
      return List.of(
          "CREATE TABLE %s (id bigint, a varchar, b varchar, n bigint)".formatted(target),
          (random.nextBoolean() ? "INSERT INTO %s %s" : "CREATE OR REPLACE TABLE %s AS %s")
              .formatted(target, fill));
    }
    return switch (random.nextInt(6)) {
      case 0 -> List.of("INSERT INTO %s (id, b, a, n) %s".formatted(target, select(true)));
      case 1 -> List.of("DELETE FROM %s WHERE %s".formatted(target, condition(target)));
      case 2 ->
          List.of(
              "UPDATE %s SET %s = %s WHERE %s"
                  .formatted(target, pick(List.of("a", "b")), text(target), condition(target)));
      case 3 ->
          List.of(
              "MERGE INTO %s x USING (SELECT id, max(a) a, min(b) b, max(n) n FROM %s GROUP BY id) y ON x.id = y.id WHEN MATCHED AND %s THEN UPDATE SET a = %s WHEN NOT MATCHED THEN INSERT VALUES (y.id, %s, y.b, y.n)"
                  .formatted(target, source(), condition("y"), text("y"), text("y")));
      case 4 ->
          Stream.of("a TO c", "b TO a", "c TO b")
              .map(swap -> "ALTER TABLE %s RENAME COLUMN %s".formatted(target, swap))
              .toList();
      default -> List.of("ALTER TABLE %s EXECUTE optimize".formatted(target));
    };
  }

  /** Always has the columns id, a, b and n, though not always in that order. */
  private String select(boolean nests) {
    String from = nests && random.nextInt(4) == 0 ? "(" + select(false) + ")" : source();
    String plain =
        "SELECT x.id, %s a, %s b, %s n FROM %s x"
            .formatted(text("x"), random.nextBoolean() ? "x.b" : text("x"), number("x"), from);
    return switch (random.nextInt(13)) {
      case 0 -> plain + " WHERE " + condition("x");
      case 1 ->
          "SELECT x.id, %s a, %s b, y.n FROM %s x %s JOIN %s y ON x.id = y.id AND %s"
              .formatted(
                  text("x"),
                  text("y"),
                  from,
                  pick(List.of("", "LEFT", "FULL")),
                  source(),
                  condition("y"));
      case 2 ->
          "SELECT min(id) id, max(a) a, min(b) b, count(%s) n FROM %s x GROUP BY %s"
              .formatted(text("x"), from, pick(List.of("n", "a", "b", "id")));
      case 3 ->
          "SELECT * FROM (%s %s SELECT id, b, a, n FROM %s)"
              .formatted(plain, pick(List.of("UNION ALL", "UNION", "EXCEPT")), source());
      case 4 ->
          "SELECT id, a, b, n FROM (%s ORDER BY %s, 1, 2, 3, 4 LIMIT 9)"
              .formatted(plain, pick(List.of("3", "x.b", "a", "n")));
      case 5 ->
          "SELECT id, a, cast(id AS varchar) b, rank() OVER (ORDER BY %s) n FROM %s x"
              .formatted(text("x"), from);
      case 6 ->
          "SELECT * FROM (WITH members(id, b, a, n) AS (%s) SELECT id, a, b, n FROM members)"
              .formatted(plain);
      case 7 -> "SELECT id, a, 'v0' b, n FROM (SELECT DISTINCT * FROM %s)".formatted(from);
      case 8 ->
          "SELECT x.id, x.a, y.b, x.n FROM %s x CROSS JOIN LATERAL (SELECT %s) y(b)"
              .formatted(from, text("x"));
      case 9 ->
          "SELECT x.id, x.a, y.c b, x.n FROM %s x CROSS JOIN UNNEST(split(%s, '1')) y(c)"
              .formatted(from, text("x"));
      case 10 -> "SELECT id, a, b, n FROM %s x(id, b, a, n)".formatted(from);
      case 11 -> "SELECT x.* FROM %s x".formatted(from);
      default -> plain;
    };
  }

  private String text(String of) {
    return switch (random.nextInt(16)) {
      case 0 -> of + ".b";
      case 2 ->
          "if(%s.%s = 'v0', if(%1$s.id = 3, fail('three')), 'v1')"
              .formatted(of, pick(List.of("a", "b")));
      case 3 -> "upper(%s.%s)".formatted(of, pick(List.of("a", "b")));
      case 4 ->
          "CASE WHEN %s.%s = 'v1' THEN 'v2' ELSE %1$s.a END".formatted(of, pick(List.of("a", "b")));
      case 5 -> "if(%s.%s = 'v3', fail('three'), 'v0')".formatted(of, pick(List.of("a", "b")));
      default -> of + ".a";
    };
  }

  private String number(String of) {
    return random.nextInt(5) > 0 ? of + ".n" : "length(%s)".formatted(text(of));
  }

  private String condition(String of) {
    return switch (random.nextInt(5)) {
      case 0 -> text(of) + " <> 'v1'";
      case 1 -> "%s.id IN (SELECT id FROM %s z WHERE %s = 'v0')".formatted(of, source(), text("z"));
      case 2 ->
          "EXISTS (SELECT 1 FROM %s z WHERE z.id = %s.id AND %s > 'v0')"
              .formatted(source(), of, text("z"));
      default -> of + ".n < 3";
    };
  }

  private String source() {
    return random.nextBoolean()
        ? "members"
        : pick(Stream.concat(tables.stream(), views.stream()).toList());
  }

  private String pick(List<String> among) {
    return among.get(random.nextInt(among.size()));
  }
}
