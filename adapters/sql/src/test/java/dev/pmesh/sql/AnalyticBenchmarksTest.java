package dev.pmesh.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.collect.Sets;
import com.google.common.reflect.ClassPath;
import dev.pmesh.sql.Oracle.Result;
import dev.pmesh.sql.ddl.DdlCatalog;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** TPC-H, TPC-DS and the Star Schema Benchmark, against PostgreSQL's records and its results. */
class AnalyticBenchmarksTest {
  private static final Rewrite ONLY_ROWS_IN_RANGE =
      new Rewrite() {
        @Override
        public Sql rowFilter(Scan scan) {
          return scan.range() == null ? null : scan.range().predicate(scan.alias());
        }
      };

  private Oracle postgres;
  private final List<String> withRows = new ArrayList<>();

  @BeforeEach
  void start(@TempDir Path dir) throws SQLException {
    // Statistics from all rows give the same plans, and so the same order of ties, in every run.
    postgres =
        new Oracle(
            dir,
            """
            SET default_statistics_target = 1000; SET max_parallel_workers_per_gather = 0;
            SET work_mem = '64MB'; SET enable_nestloop = off
            """);
  }

  @AfterEach
  void stop() throws SQLException {
    postgres.close();
  }

  @TestFactory
  Stream<DynamicTest> tpch() throws SQLException, IOException {
    return suite(BenchmarkTables.tpch(postgres), "tpch/.*", 22, 19);
  }

  @TestFactory
  Stream<DynamicTest> tpcds() throws SQLException, IOException {
    return suite(BenchmarkTables.tpcds(postgres), "tpcds(-v2.7.0)?/.*", 135, 87);
  }

  @TestFactory
  Stream<DynamicTest> starSchema() throws SQLException, IOException {
    return suite(BenchmarkTables.ssb(postgres), "ssb/.*", 13, 13);
  }

  private Stream<DynamicTest> suite(String ddl, String files, int count, int leastWithRows)
      throws SQLException, IOException {
    postgres.run("ANALYZE");
    postgres.commit();
    Analyzer analyzer = new Analyzer(DdlCatalog.parse(ddl));
    List<String> names =
        ClassPath.from(getClass().getClassLoader()).getResources().stream()
            .map(ClassPath.ResourceInfo::getResourceName)
            .filter(name -> name.matches(files) && name.endsWith(".sql"))
            .sorted()
            .toList();
    assertThat(names).hasSize(count);
    return Stream.concat(
        names.stream().map(name -> dynamicTest(name, () -> compare(analyzer, name))),
        Stream.of(
            dynamicTest(
                "enough give rows",
                () -> assertThat(withRows).hasSizeGreaterThanOrEqualTo(leastWithRows))));
  }

  private void compare(Analyzer analyzer, String name) throws SQLException {
    postgres.rollback();
    String query = inPostgresDialect(Fixtures.resource(name));
    Result expected = postgres.run(query);
    Analysis analysis = analyzer.analyze(query);

    assertThat(analysis.outputs()).isEqualTo(expected.names());
    assertThat(Sets.union(analysis.tables(), analysis.columns()))
        .containsExactlyInAnyOrderElementsOf(postgres.dependencies(query));
    assertThat(postgres.run(analysis.render(ONLY_ROWS_IN_RANGE).text())).isEqualTo(expected);
    if (expected.rows().stream().anyMatch(row -> !row.matches("(null|0|\\|)*"))) {
      withRows.add(name);
    }
  }

  /** The texts are Spark's. This changes only what PostgreSQL 14 and 15 themselves reject. */
  private static String inPostgresDialect(String spark) {
    return withAliases(
        spark
            .replace('`', '"')
            .replaceAll("(?i)interval (\\d+) days?", "interval '$1 days'")
            .replaceAll("\\byear\\(", "extract(year from ")
            .replaceAll("\\bc_last_review_date\\b", "c_last_review_date_sk")
            // An expression in ORDER BY cannot use a result's name.
            .replaceAll(
                "(?is)(grouping\\(\\w+\\) \\+ grouping\\(\\w+\\))( AS lochierarchy.*WHEN )lochierarchy",
                "$1$2$1")
            .replaceFirst(";\\s*$", ""));
  }

  private static String withAliases(String query) {
    Tokens tokens = Script.splitNative(query).get(0);
    StringBuilder named = new StringBuilder(query);
    for (int at = tokens.size() - 1; at > 0; at--) {
      Token next = tokens.get(at + 1);
      boolean aliased = next.is("as") || (next.isName() && !Vocabulary.isReserved(next));
      if (tokens.is(at, ")") && tokens.is(tokens.partner(at) - 1, "from", "(") && !aliased) {
        named.insert(tokens.get(at).offset() + 1, " unnamed");
      }
    }
    return named.toString();
  }
}
