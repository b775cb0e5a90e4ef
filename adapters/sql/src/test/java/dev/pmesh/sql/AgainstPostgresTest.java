package dev.pmesh.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.pmesh.sql.Oracle.Result;
import dev.pmesh.sql.ddl.DdlCatalog;
import dev.pmesh.stores.postgres.Binaries;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Regenerated SQL, on tables with a hidden column, against the original on tables without. */
class AgainstPostgresTest {
  private static final List<String> TABLES = List.of("members", "visits", "orders", "\"Notes\"");

  /** Keeps every row, but makes each scan drop the rows outside its key range. */
  private static final Rewrite ONLY_ROWS_IN_RANGE =
      new Rewrite() {
        @Override
        public Sql rowFilter(Scan scan) {
          return scan.range() == null ? Sql.of("true") : scan.range().predicate(scan.alias());
        }

        @Override
        public List<Assignment> inserted() {
          return List.of(new Assignment("hidden", Sql.of("1")));
        }

        @Override
        public List<Assignment> updated() {
          return inserted();
        }
      };

  private static Oracle postgres;

  @BeforeAll
  static void start(@TempDir Path dir) throws SQLException {
    postgres = new Oracle(dir);
  }

  @AfterAll
  static void stop() throws SQLException {
    postgres.close();
  }

  @AfterEach
  void rollback() throws SQLException {
    postgres.rollback();
  }

  static List<String> queries() {
    return statements("queries.sql");
  }

  static List<String> writes() {
    return statements("writes.sql");
  }

  /** Split without the lexer, so that PostgreSQL gets the text as it was written. */
  private static List<String> statements(String file) {
    return Splitter.on(";\n").omitEmptyStrings().splitToList(Fixtures.resource(file));
  }

  @ParameterizedTest
  @MethodSource("queries")
  void queryGivesTheSameResultAndTouchesWhatPostgresRecords(String query) throws SQLException {
    compare(query.replace("?", "??"));
  }

  @Test
  void generatedQueriesAgreeToo() throws SQLException {
    int ranges = 0;
    int withRows = 0;
    for (int seed = 0; seed < Integer.getInteger("queries", 800); seed++) {
      String query = new QueryGenerator(seed).query();
      withRows += compare(query).rows().isEmpty() ? 0 : 1;
      ranges += Fixtures.analyze(query).scans().stream().anyMatch(s -> s.range() != null) ? 1 : 0;
    }
    assertThat(withRows).isGreaterThan(200);
    assertThat(ranges).isGreaterThan(200);
  }

  private static Result compare(String query) throws SQLException {
    Analysis analysis = Fixtures.analyze(query);
    Result expected = postgres.run(query);
    assertThat(analysis.outputs()).as(query).isEqualTo(expected.names());
    assertThat(Sets.union(analysis.tables(), analysis.columns()))
        .as(query)
        .containsExactlyInAnyOrderElementsOf(postgres.dependencies(query));
    hideAColumn();
    boolean ordered = query.matches("(?s).*ORDER BY[^)]*");
    for (Rewrite rewrite : List.of(Rewrite.NONE, ONLY_ROWS_IN_RANGE)) {
      Result actual = postgres.run(analysis.render(rewrite).text());
      assertThat(ordered ? actual : actual.sorted())
          .as(query)
          .isEqualTo(ordered ? expected : expected.sorted());
    }
    postgres.rollback();
    return expected;
  }

  @ParameterizedTest
  @MethodSource("writes")
  void writeHasTheSameEffectAndMarksTheRowsItWrites(String write) throws SQLException {
    Analysis analysis = Fixtures.analyze(write);
    Result expected = postgres.run(write).sorted();
    List<Result> contents = contents();
    assertThat(analysis.outputs()).isEqualTo(expected.names());
    postgres.rollback();

    hideAColumn();
    assertThat(postgres.run(analysis.render(ONLY_ROWS_IN_RANGE).text()).sorted())
        .isEqualTo(expected);
    assertThat(contents()).isEqualTo(contents);
    // Rows that this transaction wrote are as young as it is.
    String unmarked = "SELECT 1 FROM %s WHERE (age(xmin) = 0) <> (hidden = 1)";
    assertThat(postgres.run(unmarked.formatted(analysis.write().table().sqlName())).rows())
        .isEmpty();
  }

  @Test
  void noFunctionThatReturnsASetPassesForOneRowAKey() throws SQLException {
    int accepted = 0;
    for (String name :
        postgres.run("SELECT DISTINCT proname FROM pg_proc WHERE proretset").rows()) {
      try {
        assertThat(Fixtures.analyze("SELECT " + name + "(1) FROM members").keyJoined())
            .as(name)
            .isFalse();
        accepted++;
      } catch (UntraceableException refused) {
        assertThat(refused).hasMessageContaining("function " + name);
      }
    }
    assertThat(accepted).isGreaterThan(10);
  }

  @Test
  void everyBuiltInOperatorIsAccepted() throws SQLException {
    List<String> symbols = postgres.run("SELECT DISTINCT oprname FROM pg_operator").rows();
    assertThat(symbols).hasSizeGreaterThan(50);
    for (String symbol : symbols) {
      String query = "SELECT name " + symbol.replace("?", "??") + " city FROM members";
      assertThat(Fixtures.analyze(query).columns()).as(query).hasSize(2);
    }
  }

  @Test
  void wholeRowsLeaveOutHiddenColumns() throws SQLException {
    String query = "SELECT o, row_to_json(o), count(o.*) OVER () FROM orders o";
    Result expected = postgres.run(query);
    hideAColumn();
    Analysis analysis = Fixtures.analyze(query);
    assertThat(postgres.run(analysis.render(Rewrite.NONE).text()).rows())
        .isEqualTo(expected.rows());
    assertThat(analysis.columns()).hasSize(5);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void viewAsPostgresPrintsItIsTracedAlike(String query) throws SQLException {
    String text = query.replace("?", "??");
    List<String> dependencies = postgres.dependencies(text);
    String printed = postgres.run("SELECT pg_get_viewdef('probe')").rows().get(0);
    Catalog catalog =
        DdlCatalog.parse(Fixtures.resource("schema.sql") + "CREATE VIEW probe AS" + printed);
    Analysis analysis = new Analyzer(catalog).analyze("SELECT * FROM probe");
    assertThat(Sets.union(analysis.tables(), analysis.columns()))
        .containsExactlyInAnyOrderElementsOf(dependencies);
    assertThat(postgres.run(analysis.render(Rewrite.NONE).text()))
        .isEqualTo(postgres.run("SELECT * FROM probe"));
  }

  @Test
  void aDumpGivesTheSameAnswersAsTheScriptThatMadeIt(@TempDir Path dir) throws Exception {
    assumeTrue(Binaries.find().has("pg_dump"), "pg_dump is not installed");
    postgres.node.dump(dir.resolve("dump"));
    Process script =
        new ProcessBuilder(
                Binaries.find().path("pg_restore"), "-f-", dir.resolve("dump").toString())
            .start();
    Analyzer fromDump =
        new Analyzer(
            DdlCatalog.parse(
                new String(script.getInputStream().readAllBytes(), StandardCharsets.UTF_8)));
    for (String query : queries()) {
      String text = query.replace("?", "??");
      assertThat(fromDump.analyze(text).columns())
          .as(query)
          .isEqualTo(Fixtures.analyze(text).columns());
    }
    assertThat(fromDump.analyze("SELECT 1 FROM visits WHERE id = 1").scans().get(0).range())
        .isNotNull();
  }

  private static void hideAColumn() throws SQLException {
    for (String table : TABLES) {
      postgres.run("ALTER TABLE " + table + " ADD hidden int DEFAULT 0");
    }
  }

  private static List<Result> contents() throws SQLException {
    List<Result> contents = new ArrayList<>();
    for (String table : TABLES) {
      contents.add(postgres.run("SELECT to_jsonb(t) - 'hidden' FROM " + table + " t").sorted());
    }
    return contents;
  }
}
