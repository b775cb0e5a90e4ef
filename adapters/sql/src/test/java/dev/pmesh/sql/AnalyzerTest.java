package dev.pmesh.sql;

import static dev.pmesh.sql.Fixtures.analyze;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.ddl.DdlCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class AnalyzerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT name FROM members m WHERE id = ? | m.id = (?)
      SELECT 1 FROM members m WHERE 3 = id AND city = 'x' | m.id = (3)
      SELECT 1 FROM members m WHERE id IN (1, ?) | m.id IN (1, ?)
      SELECT 1 FROM members m WHERE id = ANY (?) | m.id = ANY (?)
      SELECT 1 FROM members m WHERE id >= 1 AND id < $1 | m.id >= (1) AND m.id < (?)
      SELECT 1 FROM members m WHERE id IN (-1, '2', (3), ?::int, CAST(? AS bigint), int8 '4') | m.id IN (- 1, '2', 3, ? :: int, cast ( ? as bigint ), int8 '4')
      SELECT 1 FROM members m WHERE id = ANY (ARRAY[1, ?]) | m.id = ANY (array [ 1 , ? ])
      SELECT 1 FROM members m WHERE id = ANY ('{1}'::bigint[]) | m.id = ANY ('{1}' :: bigint [ ])
      SELECT 1 FROM members m WHERE id = ANY (ARRAY[1, 2.0]) | all
      SELECT 1 FROM members m WHERE id = ANY (?::float8[]) | all
      SELECT 1 FROM members m WHERE id = ALL (?) | all
      SELECT 1 FROM members m WHERE id >= 1 AND id < $1 + 5 | all
      SELECT 1 FROM members m WHERE id = 1.0 | all
      SELECT 1 FROM members m WHERE id = 9223372036854775808 | all
      SELECT 1 FROM members m WHERE id = '1'::money / '1'::money | all
      SELECT 1 FROM members m WHERE id = ?::float8::bigint | all
      SELECT 1 FROM members m WHERE id = - ? | all
      SELECT 1 FROM members m WHERE id = B'1' | all
      SELECT 1 FROM members m WHERE id IN (1, 2::real) | all
      SELECT 1 FROM members m JOIN visits v ON m.id = v.value WHERE v.value = 1 | all; all
      SELECT 1 FROM members m WHERE id > 1 | all
      SELECT 1 FROM members m WHERE id = random() | all
      SELECT 1 FROM members m WHERE id = 'Today'::date - '2020-01-01' | all
      SELECT 1 FROM visits v WHERE id = 1 | v.id = (1)
      SELECT 1 FROM visits v WHERE day = 1 | all
      SELECT 1 FROM members m JOIN orders o USING (id) JOIN visits v ON v.id = o.id WHERE o.id = 2 | m.id = (2); o.id = (2); v.id = (2)
      SELECT 1 FROM members m JOIN orders o ON o.member = m.id WHERE o.id = 2 | all; o.id = (2)
      SELECT 1 FROM members m LEFT JOIN orders o ON o.id = m.id WHERE m.id = 2 | m.id = (2); o.id = (2)
      SELECT 1 FROM members m LEFT JOIN orders o ON o.id = m.id AND o.id = 2 | all; o.id = (2)
      SELECT (SELECT 1 FROM orders o WHERE o.id = m.id) FROM members m WHERE id = 2 | m.id = (2); o.id = (2)
      SELECT 1 FROM members m LEFT JOIN orders o ON m.id = 2 | all; all
      SELECT 1 FROM members m LEFT JOIN orders o ON m.id IN (1, 2) | all; all
      SELECT 1 FROM members m WHERE EXISTS (SELECT 1 FROM orders o WHERE m.id = 2) OR id = 3 | all; all
      SELECT 1 FROM members m LEFT JOIN (SELECT id FROM orders o WHERE id = 2) o USING (id) | all; o.id = (2)
      SELECT 1 FROM members m LEFT JOIN orders o USING (id) WHERE o.id = 2 | all; o.id = (2)
      SELECT 1 FROM members m WHERE id NOT BETWEEN 1 AND 3 | all
      DELETE FROM members m WHERE id = 2 | m.id = (2)
      EXPLAIN SELECT 1 FROM members m WHERE id = 2 | all
      """)
  void findsKeyRanges(String sql, String ranges) {
    assertThat(
            analyze(sql).scans().stream()
                .map(
                    s ->
                        s.range() == null
                            ? "all"
                            : s.range().predicate(s.alias()).text().replace("\"", ""))
                .collect(joining("; ")))
        .isEqualTo(ranges);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT 1 FROM members m JOIN orders o ON o.member = m.id | m o
      SELECT 1 FROM members m WHERE EXISTS (SELECT 1 FROM orders o WHERE o.member = m.id) | m o
      SELECT 1 FROM members m WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.member = m.id) | m
      SELECT 1 FROM members m WHERE id NOT IN (SELECT member FROM orders o) | m
      SELECT 1 FROM members m LEFT JOIN orders o ON o.member = m.id | m
      SELECT 1 FROM members m RIGHT JOIN orders o ON o.member = m.id | o
      """)
  void rowsMayBeLeftOutOnlyWhereThatAddsNone(String sql, String aliases) {
    assertThat(analyze(sql).scans().stream().filter(Scan::omissible).map(Scan::alias))
        .map(alias -> alias.replace("\"", ""))
        .containsExactlyInAnyOrder(aliases.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT leak(id) FROM members | function leak
      SELECT public.lower(name) FROM members | function public.lower
      SELECT query_to_xml('select religion from members', true, true, '') | function query_to_xml
      SELECT * FROM pg_read_file('x') | function pg_read_file
      SELECT nextval('s') FROM members | nextval in a statement that reads
      INSERT INTO members (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET score = nextval('s') | nextval in a
      SELECT nextval(name) FROM members | name the sequence with a literal
      SELECT setval('s', 1) | function setval
      INSERT INTO orders (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET id = length(excluded::text) | a whole row of EXCLUDED
      SELECT 'members'::regclass | type regclass
      SELECT NULL::members | type members
      SELECT m.to_json FROM members m | "m.to_json" does not exist
      SELECT (m).religion FROM members m | field of a composite
      SELECT id FROM members WHERE id = 1 ORDER BY 2 | position 2 is not in
      INSERT INTO orders (id) SELECT id FROM members GROUP BY (2) | position 2 is not in
      SELECT v.* FROM members m, LATERAL (VALUES (m.*)) v | * in VALUES
      SELECT 1 FROM members WHERE EXISTS (SELECT FROM orders members WHERE public.members.id = 1) | "public.members"
      SELECT 1 FROM members, LATERAL (SELECT public.members.id FROM (SELECT 1 id) members) x | "public.members"
      SELECT xmin FROM members | system column xmin
      SELECT "ID" FROM members | "ID" does not exist
      SELECT * FROM notes | "notes" does not exist
      SELECT * FROM pg_stats | the system's pg_stats
      SELECT 1 FROM members* m | * after the name
      SELECT 1 FROM members JOIN orders USING (id) AS j | alias for the columns of USING
      SELECT 1 FROM members m JOIN orders o JOIN visits v ON true ON true | ON ... ON
      SELECT * FROM ROWS FROM (unnest(ARRAY[1])) | ROWS FROM
      SELECT 1 OPERATOR(pg_catalog.+) 2 | operator with a schema
      WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r) CYCLE n SET c USING p TABLE r | CYCLE
      INSERT INTO members (id, tags[1]) VALUES (1, 'a') | an element of a column
      SELECT ### id FROM members | operator ###
      SELECT 1_000 | underscores
      SELECT {fn now()} | JDBC escape
      SELECT id FROM members, orders | "id" is ambiguous
      SELECT 1 FROM members, members | more than once
      SELECT members.id FROM members m | "members" does not exist
      SELECT 1 FROM members m, (SELECT m.id) s | "m" does not exist
      SELECT id INTO copy FROM members | INTO
      SELECT 1 FROM members TABLESAMPLE system (1) | TABLESAMPLE
      SELECT 1 FROM ONLY members | ONLY
      SELECT U&"d" FROM members | U& escape
      SELECT 1; SELECT 2 | more than one statement
      SELECT ?, $1 | cannot mix
      SELECT 'open | unterminated string
      SELECT (WITH d AS (DELETE FROM members RETURNING *) SELECT 1) | DELETE inside WITH cannot be traced: only
      MERGE INTO orders o USING members m ON religion = 'x' WHEN MATCHED THEN UPDATE SET hidden = 1 | "orders.hidden" does not exist
      MERGE INTO orders o USING members m ON leak(1) WHEN MATCHED THEN DELETE | function leak
      UPDATE quakers SET name = 'x' | it is a view
      UPDATE orders SET hidden = 1 | "orders.hidden" does not exist
      UPDATE orders SET amount = 1 WHERE CURRENT OF c | CURRENT OF
      DELETE FROM orders o RETURNING to_json(o) | whole row
      INSERT INTO orders VALUES (1, 2, 3, 4, 5, 6) | 6 values for 5 columns
      COPY members TO STDOUT | COPY
      SET ROLE postgres | SET
      SET TIME ZONE 'UTC' | GuardedConnection.setTimeZone
      SET SESSION timezone = 'UTC' | GuardedConnection.setTimeZone
      DO $$ BEGIN END $$ | DO
      CREATE FUNCTION f() RETURNS int RETURN 1 | CREATE FUNCTION
      EXPLAIN ANALYZE SELECT 1 | EXPLAIN ANALYZE
      EXPLAIN (ANALYZE) SELECT 1 | ANALYZE
      COMMIT PREPARED 'x' | COMMIT PREPARED
      """)
  void refusesByName(String sql, String cause) {
    assertThatThrownBy(() -> analyze(sql))
        .isInstanceOf(UntraceableException.class)
        .hasMessageContaining(cause);
  }

  static List<String> oversized() {
    return List.of(
        "SELECT " + "(".repeat(50_000) + "1" + ")".repeat(50_000),
        "SELECT " + "CASE WHEN true THEN ".repeat(500) + "1" + " END".repeat(500),
        "SELECT " + "(SELECT ".repeat(100) + "1" + ")".repeat(100),
        "SELECT 1" + " + 1".repeat(50_000),
        "SELECT " + "NOT ".repeat(50_000) + "true",
        "SELECT " + "- ".repeat(50_000) + "1",
        "SELECT 1" + " UNION SELECT 1".repeat(20_000),
        "SELECT 1" + ", 1".repeat(500_000),
        "SELECT 1" + ", 1".repeat(2_000),
        "SELECT 1 FROM "
            + IntStream.range(0, 5_000).mapToObj(i -> "orders o" + i).collect(joining(",")),
        "SELECT '" + "x".repeat(5 << 20) + "'");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("oversized")
  void refusesWhatIsPastALimit(String sql) {
    assertThatThrownBy(() -> analyze(sql)).hasMessageContaining("the limit on");
  }

  @Test
  void acceptsWhatIsJustWithinTheLimits() {
    assertThat(
            analyze("SELECT " + "abs(".repeat(149) + "id" + ")".repeat(149) + " FROM orders")
                .columns())
        .containsExactly("orders.id");
    assertThat(analyze("SELECT id" + " * 1".repeat(990) + " FROM orders").outputs())
        .containsExactly("?column?");
    assertThat(analyze("SELECT id" + "::int".repeat(990) + " FROM orders").outputs())
        .containsExactly("id");
    assertThat(
            analyze("INSERT INTO orders VALUES (?, ?)" + ", (?, ?)".repeat(9_999)).parameterCount())
        .isEqualTo(20_000);
  }

  @Test
  void aSubqueryNeedsNoAlias() {
    assertThat(analyze("SELECT city FROM (SELECT city FROM members), (SELECT 1)").columns())
        .containsExactly("members.city");
  }

  @Test
  void viewsThatMultiplyOrLoopAreRefused() {
    StringBuilder ddl =
        new StringBuilder("CREATE TABLE v0 (a int); CREATE VIEW loop AS SELECT 1 FROM loop;");
    for (int i = 1; i <= 40; i++) {
      ddl.append("CREATE VIEW v%d AS SELECT 1 FROM v%d x, v%2$d y;".formatted(i, i - 1));
    }
    Analyzer analyzer = new Analyzer(DdlCatalog.parse(ddl.toString()));
    assertThatThrownBy(() -> analyzer.analyze("SELECT 1 FROM v40"))
        .hasMessageContaining("limit on inputs");
    assertThatThrownBy(() -> analyzer.analyze("SELECT 1 FROM loop"))
        .hasMessageContaining("limit on nested");
  }

  @Test
  void damagedStatementsAreRefusedOrTracedButNeverCrash() {
    List<String> corpus =
        new ArrayList<>(
            Script.splitNative(Fixtures.resource("queries.sql") + Fixtures.resource("writes.sql"))
                .stream()
                .map(Object::toString)
                .toList());
    corpus.addAll(
        List.of(
            "CREATE TABLE c ( a ) AS SELECT 1 WITH DATA",
            "EXPLAIN ( COSTS OFF ) SELECT 1",
            "ROLLBACK TO SAVEPOINT a"));
    SplittableRandom random = new SplittableRandom(1);
    int accepted = 0;
    for (int i = 0; i < Integer.getInteger("mutations", 20_000); i++) {
      List<String> words =
          new ArrayList<>(List.of(corpus.get(random.nextInt(corpus.size())).split(" ", -1)));
      String[] donor = corpus.get(random.nextInt(corpus.size())).split(" ", -1);
      int at = random.nextInt(words.size());
      words.subList(at, Math.min(words.size(), at + random.nextInt(4))).clear();
      int from = random.nextInt(donor.length);
      words.addAll(
          at, List.of(donor).subList(from, Math.min(donor.length, from + random.nextInt(4))));
      String sql = String.join(" ", words);
      try {
        analyze(sql).render(Rewrite.NONE);
        accepted++;
      } catch (RuntimeException | AssertionError e) {
        assertThat(e).as(sql).isInstanceOf(UntraceableException.class);
      }
    }
    assertThat(accepted).isPositive();
  }

  @Test
  void parametersFollowTheirPlacesThroughARewrite() {
    Rewrite label =
        new Rewrite() {
          @Override
          public List<Assignment> updated() {
            return List.of(new Assignment("label", Sql.of("?", -1)));
          }
        };
    Analysis update = analyze("UPDATE orders SET amount = $2 WHERE id = $1 AND '?' <> $2::text");
    assertThat(update.render(label).parameters()).containsExactly(2, -1, 1, 2);
    assertThat(update.parameterCount()).isEqualTo(2);
    assertThat(update.scans().get(0).columns()).containsExactly("id");
    assertThat(update.write().columns()).containsExactly("amount");
    assertThat(update.write().changesKey()).isFalse();
    assertThat(analyze("UPDATE visits SET day = 1").write().changesKey()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT name FROM members WHERE id = 1 | true | true
      SELECT name FROM members m, orders o WHERE o.id = m.id | true | true
      SELECT name FROM members m LEFT JOIN orders o ON o.id = m.id | true | false
      SELECT name FROM members m JOIN visits v ON v.id = m.id | true | false
      SELECT name FROM members, generate_series(1, 2) | false | false
      SELECT unnest(ARRAY[1, 2]) FROM members WHERE id = 1 | false | false
      SELECT 1 FROM members WHERE id = 1 ORDER BY generate_series(1, 2) | false | false
      SELECT name FROM members NATURAL JOIN orders | false | false
      SELECT DISTINCT name FROM members | false | false
      SELECT max(name) FROM members | false | false
      SELECT name FROM quakers | false | false
      """)
  void saysWhenResultRowsAreTableRows(String sql, boolean extensible, boolean keyJoined) {
    assertThat(analyze(sql).extensible()).isEqualTo(extensible);
    assertThat(analyze(sql).keyJoined()).isEqualTo(keyJoined);
  }

  @Test
  void tellsTheKindsOfStatementApart() {
    Analysis copy = analyze("CREATE TABLE Copy (who) AS SELECT id, religion FROM members");
    assertThat(copy.created().columnNames()).containsExactly("who", "religion");
    assertThat(copy.render(Rewrite.NONE).text()).startsWith("select");
    assertThat(Script.split("BEGIN READ ONLY; ;SAVEPOINT a; ROLLBACK TO a; SELECT ';'; ABORT; END"))
        .map(sql -> analyze(sql).kind())
        .containsExactly(
            Kind.BEGIN, Kind.SAVEPOINT, Kind.SAVEPOINT, Kind.SELECT, Kind.ROLLBACK, Kind.COMMIT);
  }
}
