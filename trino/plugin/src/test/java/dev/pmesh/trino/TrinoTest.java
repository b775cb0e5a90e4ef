package dev.pmesh.trino;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.tls.Credentials;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Labels, consent and erasure in a coordinator and two workers, over a lake and two shards. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TrinoTest {
  static final String POLICY =
      """
      purposes: [product, matchmaking, analytics, ads]
      categories:
        religion: {owner: privacy, allow: [product, matchmaking]}
      consent: {ads: opt_out}
      destinations:
        trino:    {kind: service, carrier: true}
        etl:      {kind: sink, purposes: [product], stateless: true}
        matcher:  {kind: sink, purposes: [matchmaking]}
        analyst:  {kind: sink, purposes: [analytics]}
        ads:      {kind: sink, purposes: [ads], stateless: true}
        "lake.*": {kind: table, carrier: true}
        "lake.dw.mart_*": {kind: table, purposes: [analytics]}
        "lake.dw.ads_*":  {kind: table, purposes: [ads]}
        profiles: {kind: table, carrier: true}
        visits:   {kind: table, carrier: true}
        notes:    {kind: table, carrier: true}
      sources:
        etl: []
        matcher: []
        analyst: []
        ads: []
        profiles: []
        visits: []
        notes: []
        profiles.faith: {categories: [religion], absent: true}
        lake.dw.members.faith: {categories: [religion], absent: true}
        lake.dw.renamed.faith: {categories: [religion], absent: true}
        lake.dw.nested.about.faith: {categories: [religion], absent: true}
        lake.one.members.b: {categories: [religion], absent: true}
        lake.two.members.b: {categories: [religion], absent: true}
        lake.h.customer.c_mktsegment: {categories: [religion], absent: true}
        lake.h.customer.c_phone: {categories: [religion], absent: true}
      subjects: {lake.dw.members: id, lake.dw.swipes: member, lake.dw.totals: aggregates, profiles: id, visits: member, notes: none}
      """;

  @TempDir static Path dir;
  static Mesh mesh;

  @BeforeAll
  static void start() throws IOException, SQLException {
    mesh = new Mesh(dir, Mesh.SMALL, POLICY);
    mesh.up(2);
    try (Connection eu = mesh.operator(0);
        Connection us = mesh.operator(1)) {
      Mesh.run(
          eu,
          "CREATE TABLE profiles AS SELECT g::bigint id, 'c' || g % 5 city, 'f' || g % 3 faith FROM generate_series(1, 5000) g");
      Mesh.run(eu, "ALTER TABLE profiles ADD PRIMARY KEY (id)");
      Mesh.run(eu, "CREATE VIEW towns AS SELECT city town FROM profiles");
      Mesh.run(eu, "CREATE TABLE notes (id int PRIMARY KEY, body text)");
      Mesh.run(
          us,
          """
          CREATE TABLE visits AS SELECT g::bigint member, true ok, 1::int2 s, 1.5::real r, 2.25::numeric(5,2) d, 1.125::numeric n, 'a'::char(2) c, date '2020-02-29' born,
            timestamp '1969-12-31 23:59:59.5' t, timestamptz '2020-01-01 01:00+01' z, '00000000-0000-0000-0000-000000000001'::uuid u, 'x'::bytea y, '{"a": 1}'::jsonb j
          FROM generate_series(1, 20) g""");
    }
    mesh.pmesh("sql", "enrol", "eu", "--shard", "0");
    mesh.pmesh("sql", "enrol", "us", "--shard", "1");
    mesh.trinoUp("--workers", "2", "--sample-data", "--heap", "1g");
    mesh.sql(
        "etl",
        "CREATE SCHEMA dw",
        "CREATE TABLE members AS SELECT id, 'name-' || cast(id AS varchar) || '.' name, 'f' || cast(id % 3 AS varchar) faith FROM UNNEST(sequence(1, 100)) t(id)");
  }

  @AfterAll
  static void stop() {
    assertThat(mesh.pmesh("down")).contains("trino-coordinator", "trino-worker-2");
  }

  @Test
  void aQueryHasTheLabelsOfItsWholePlan() throws SQLException {
    mesh.sql(
        "etl",
        "CREATE VIEW picked AS SELECT id FROM members WHERE faith = 'f0'",
        "CREATE VIEW names AS SELECT id, name FROM members");
    assertThat(mesh.sql("analyst", "SELECT count(name) FROM members")).containsExactly("100");
    assertThat(mesh.sql("analyst", "SELECT count(name) FROM names")).containsExactly("100");
    assertThat(mesh.sql("matcher", "SELECT count(*) FROM picked")).containsExactly("33");
    mesh.assertBlocked(
        "analyst",
        "SELECT * FROM members",
        "SELECT count(*) FROM members WHERE faith = 'f0'",
        "SELECT name FROM members ORDER BY faith LIMIT 1",
        "SELECT count(*) FROM members a JOIN members b USING (faith)",
        "SELECT 1 WHERE 3 IN (SELECT id FROM members WHERE faith = 'f0')",
        "SELECT count(*) FROM picked",
        "SELECT f FROM members m(i, n, f)",
        "SELECT cast(faith AS int) FROM members",
        "SELECT * FROM TABLE(exclude_columns(TABLE(members), DESCRIPTOR(id)))",
        "EXECUTE IMMEDIATE 'SELECT faith FROM members WHERE id = ?' USING 3",
        "SHOW STATS FOR members",
        "EXPLAIN SELECT id FROM members WHERE faith = 'f0'",
        "EXPLAIN ANALYZE SELECT id FROM members",
        "SELECT \"$path\" FROM members",
        "SELECT lower_bounds FROM \"members$files\"",
        "SELECT * FROM \"members$partitions\"",
        "SELECT summary FROM \"members$snapshots\"",
        "DROP TABLE members");
    assertThat(mesh.sql("analyst", "SELECT snapshot_id FROM \"members$snapshots\"")).isNotEmpty();
  }

  @Test
  void aBlockIsInTheAuditWhenTheClientHearsOfIt() {
    String message =
        Assertions.catchThrowable(() -> mesh.sql("analyst", "SELECT faith FROM members"))
            .getMessage();
    assertThat(mesh.pmesh("why", message.replaceAll(".*why (\\S+)'.*", "$1")))
        .contains("trino -> analyst", "religion through table:lake.dw.members");
  }

  @Test
  void itJoinsShardsAndTheLakeUnderTheirRowsLabels() throws SQLException {
    String join =
        "SELECT count(%s) FROM eu.public.profiles p JOIN us.public.visits v ON v.member = p.id JOIN members m ON m.id = p.id";
    assertThat(mesh.sql("analyst", join.formatted("p.city"))).containsExactly("20");
    assertThat(mesh.sql("matcher", join.formatted("p.faith"))).containsExactly("20");
    mesh.assertBlocked("analyst", join.formatted("p.faith"));
    assertThat(
            mesh.sql(
                "analyst",
                "SELECT count(*) FROM eu.public.profiles WHERE city IN ('c1', 'c2') AND (id < 3 OR id > 4995)"))
        .containsExactly("4");
    assertThat(
            mesh.sql(
                "analyst",
                "SELECT ok, s, r, d, cast(n AS double) = 1.125, c, born, cast(t AS varchar), to_unixtime(z) = 1577836800, u, from_utf8(y), j FROM us.public.visits LIMIT 1"))
        .containsExactly(
            "true 1 1.5 2.25 true a  2020-02-29 1969-12-31 23:59:59.500000 true 00000000-0000-0000-0000-000000000001 x {\"a\": 1}");

    writeNote(1, "--public");
    writeNote(2, "--category=religion");
    assertThat(mesh.sql("analyst", "SELECT body FROM eu.public.notes WHERE id = 1"))
        .containsExactly("note");
    mesh.sql(
        "etl",
        "CREATE TABLE notes AS SELECT id FROM eu.public.notes",
        "CREATE TABLE profiles AS SELECT * FROM eu.public.profiles");
    mesh.assertBlocked(
        "analyst",
        "SELECT body FROM eu.public.notes WHERE id = 2",
        "SELECT count(*) FROM eu.public.notes",
        "SELECT id FROM notes",
        "SELECT faith FROM profiles");
    assertThat(mesh.sql("analyst", "SELECT count(city) FROM profiles")).containsExactly("5000");
  }

  private static void writeNote(int id, String label) {
    Path operator = mesh.cluster().resolve("credentials/operator-operator");
    mesh.pmesh(
        "sql",
        "write",
        "--shard",
        "0",
        "--table",
        "notes",
        label,
        "--only-rows",
        "--",
        "psql",
        "-c",
        "INSERT INTO notes (id, body) VALUES (" + id + ", 'note')",
        "postgresql://postgres@%s/pmesh?sslmode=require&sslcert=%s/cert.pem&sslkey=%2$s/key.pem"
            .formatted(mesh.shard(0), operator));
  }

  @Test
  void aWrittenTableKeepsALabelForEachColumn() throws SQLException {
    mesh.sql(
        "etl",
        "CREATE TABLE wide AS SELECT id, name, upper(faith) loud FROM members",
        "CREATE TABLE narrow AS WITH src AS (SELECT * FROM wide) SELECT id, name FROM src",
        "CREATE TABLE chosen AS SELECT id FROM wide WHERE loud = 'F0'",
        "CREATE TABLE counted AS SELECT count(*) n FROM chosen",
        "CREATE TABLE grouped WITH (partitioning = ARRAY['faith']) AS SELECT id, faith FROM members",
        "CREATE TABLE risky AS SELECT id, 1 / length(faith) x FROM members",
        "CREATE TABLE thinned AS SELECT id FROM members",
        "DELETE FROM thinned WHERE id IN (SELECT id FROM chosen)");
    assertThat(
            mesh.sql(
                "analyst", "SELECT count(w.name) FROM wide w JOIN narrow n ON n.name = w.name"))
        .containsExactly("100");
    assertThat(mesh.sql("matcher", "SELECT n FROM counted")).containsExactly("33");
    mesh.assertBlocked(
        "analyst",
        "SELECT loud FROM wide",
        "SELECT id FROM chosen",
        "SELECT n FROM counted",
        "SELECT id FROM grouped",
        "SELECT id FROM risky",
        "SELECT count(*) FROM thinned");

    mesh.sql("etl", "CREATE TABLE mart_names AS SELECT name FROM wide");
    mesh.assertBlocked(
        "etl",
        "CREATE TABLE mart_faiths AS SELECT loud FROM wide",
        "INSERT INTO mart_names SELECT loud FROM wide",
        "ALTER TABLE wide RENAME TO mart_wide");
    assertThat(mesh.sql("analyst", "SELECT count(name) FROM mart_names")).containsExactly("100");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      1 | CASE WHEN faith = 'none' THEN cast(name AS int) END v FROM members
      2 | coalesce(faith, fail('x')) v FROM members
      3 | if(faith = 'none', x) v FROM (SELECT *, cast(name AS int) x FROM members)
      4 | if(faith = 'none', DECIMAL '99999999999999999999999999999999999999', 0.5) v FROM members
      """)
  void aColumnThatChoosesWhetherAnotherValueFailsLabelsTheRows(int number, String rest)
      throws SQLException {
    mesh.sql("etl", "CREATE TABLE chooses_" + number + " AS SELECT id, " + rest);
    mesh.assertBlocked("analyst", "SELECT id FROM chooses_" + number);
  }

  @Test
  void aSourceForAFieldLabelsItsColumn() throws SQLException {
    mesh.sql(
        "etl", "CREATE TABLE nested AS SELECT 1 id, cast(ROW('jain') AS ROW(faith varchar)) about");
    mesh.assertBlocked("analyst", "SELECT about.faith FROM nested", "SELECT about FROM nested");
    assertThat(mesh.sql("analyst", "SELECT id FROM nested")).containsExactly("1");
    assertThat(mesh.sql("matcher", "SELECT about.faith FROM nested")).containsExactly("jain");
  }

  @Test
  void labelsOutliveRenamesTimeTravelAndCompaction() throws SQLException {
    mesh.sql("etl", "CREATE TABLE renamed AS SELECT 1 id, 'a' name, 'quaker' faith");
    String first =
        mesh.sql(
                "etl",
                "SELECT snapshot_id FROM \"renamed$snapshots\" ORDER BY committed_at DESC LIMIT 1")
            .get(0);
    mesh.sql(
        "etl",
        "ALTER TABLE renamed RENAME COLUMN faith TO f2",
        "ALTER TABLE renamed RENAME TO moved",
        "INSERT INTO moved VALUES (2, 'b', 'jain')",
        "ALTER TABLE moved EXECUTE optimize");
    mesh.assertBlocked("analyst", "SELECT f2 FROM moved");
    mesh.sql("etl", "ALTER TABLE moved DROP COLUMN f2");
    mesh.assertBlocked(
        "analyst",
        "SELECT faith FROM moved FOR VERSION AS OF " + first,
        "SELECT * FROM \"moved$files\"");
    assertThat(mesh.sql("analyst", "SELECT name FROM moved FOR VERSION AS OF " + first))
        .containsExactly("a");
    assertThat(mesh.sql("matcher", "SELECT faith FROM moved FOR VERSION AS OF " + first))
        .containsExactly("quaker");
  }

  /** Last, as the guard then adds that category to all that it reads, until Trino restarts. */
  @Test
  @Order(Order.DEFAULT + 5)
  void copiesAndRunningQueriesFollowASourceThatGainsACategory() throws Exception {
    Pages running =
        new Pages(
            mesh,
            "analyst",
            "SELECT town, n FROM (SELECT DISTINCT town FROM eu.public.towns) CROSS JOIN UNNEST(sequence(1, 9000)) t(n) CROSS JOIN UNNEST(sequence(1, 9000)) u(m)");
    running.untilRows();
    mesh.sql(
        "etl",
        "CREATE TABLE survey AS SELECT 1 id, 'halal' diet",
        "CREATE TABLE survey_copy AS SELECT id, diet d FROM survey");
    assertThat(mesh.sql("analyst", "SELECT d FROM survey_copy")).containsExactly("halal");
    String policy =
        mesh.edit(
            "  etl: []\n",
            "  etl: []\n  lake.dw.survey.diet: [religion]\n  profiles.city: [religion]\n");
    mesh.pmesh(
        "policy",
        "waive",
        policy,
        "--owner",
        "privacy",
        "--all",
        "-m",
        "the lake follows its sources");
    mesh.pmesh("policy", "apply", policy);
    assertThat(running.untilError()).contains("blocked by policy");
    mesh.assertBlocked("analyst", "SELECT d FROM survey_copy");
    assertThat(mesh.sql("analyst", "SELECT id FROM survey_copy")).containsExactly("1");
  }

  @Test
  void aClientsWritesCarryWhatItWasSent() throws SQLException {
    mesh.sql(
        "matcher",
        "SELECT faith FROM members WHERE id = 3",
        "CREATE TABLE told AS SELECT 'three is f0' t",
        "CREATE VIEW said AS SELECT 'three is f0' t");
    mesh.assertBlocked(
        "analyst", "SELECT * FROM told", "SELECT * FROM said", "SHOW CREATE VIEW said");
    assertThat(mesh.sql("analyst", "SELECT view_definition FROM information_schema.views"))
        .noneMatch(text -> text.contains("three is"));
    assertThatThrownBy(() -> mesh.sql("matcher", "COMMENT ON TABLE members IS 'three is f0'"))
        .hasMessageContaining("keeps no label");
    mesh.sql("etl", "COMMENT ON TABLE members IS 'all members'", "DROP TABLE told");
  }

  @Test
  void whetherATableExistsTellsNothingOfForbiddenValues() throws SQLException {
    String probe =
        "CREATE TABLE probe_%d AS SELECT if(faith = 'f0', fail('f0'), 1) x FROM members WHERE id = %1$d";
    assertThatThrownBy(() -> mesh.sql("etl", probe.formatted(3))).hasMessageContaining("f0");
    mesh.sql("etl", probe.formatted(4));
    ExpectedFailure.of(
        "lake-names-unlabelled",
        () -> assertThat(mesh.sql("analyst", "SHOW TABLES LIKE 'probe%'").size()).isEven());
  }

  @Test
  void labelsOfTheFirstFormatOpenWhole() throws IOException, SQLException {
    mesh.sql("etl", "CREATE TABLE sampled AS SELECT 1 a, 2 b, 3 c, 4 d");
    Path newest;
    try (Stream<Path> all = Files.list(mesh.cluster().resolve("lake/labels"))) {
      newest =
          all.filter(Files::isRegularFile)
              .max(Comparator.comparing(file -> file.toFile().lastModified()))
              .orElseThrow();
    }
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(newest))) {
      Resources.copy(Resources.getResource("labels-1.json"), out);
    }
    mesh.assertBlocked(
        "analyst", "SELECT b FROM sampled", "SELECT c FROM sampled", "SELECT d FROM sampled");
    assertThat(mesh.sql("analyst", "SELECT a FROM sampled")).containsExactly("1");
    assertThat(mesh.sql("matcher", "SELECT * FROM sampled")).containsExactly("1 2 3 4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT query FROM system.runtime.queries | keeps no labels
      CREATE MATERIALIZED VIEW mv AS SELECT id FROM members | materialized view keeps no labels
      SELECT * FROM TABLE(lake.system.table_changes('dw', 'members', 1, 2)) | Cannot execute function
      CALL lake.system.unregister_table('dw', 'members') | CALL works past the labels
      ALTER TABLE members EXECUTE add_files(location => 'local:///x', format => 'PARQUET') | without their labels
      CREATE TABLE over (x int) WITH (location = 'local:///tables/dw') | only the engine may set
      CREATE TABLE "a/profiles" (x int) | no policy can name
      SET SESSION query_max_scan_physical_bytes = '1kB' | the session property
      SET SESSION AUTHORIZATION matcher | cannot impersonate
      DELETE FROM eu.public.profiles | read-only
      CREATE TABLE towns AS SELECT * FROM eu.public.towns | Copy from those tables
          DROP SCHEMA dw CASCADE | Drop each first
      SELEKT 1 | line 1:1: mismatched input
      """)
  void whatCannotBeTracedIsRefusedWithTheCause(String sql, String cause) {
    assertThatThrownBy(() -> mesh.sql("etl", sql)).hasMessageContaining(cause);
  }

  @Test
  void preparedStatementsAndListsWork() throws SQLException {
    try (Connection analyst = mesh.connect("analyst", "lake/dw");
        PreparedStatement byId =
            analyst.prepareStatement("SELECT name FROM members WHERE id = ?")) {
      byId.setLong(1, 3);
      ResultSet row = byId.executeQuery();
      assertThat(row.next() ? row.getString(1) : null).isEqualTo("name-3.");
      assertThat(analyst.getMetaData().getColumns("eu", "public", "profiles", "city").next())
          .isTrue();
      assertThat(Mesh.run(analyst, "SHOW CATALOGS")).contains("eu", "lake", "us");
      assertThat(Mesh.run(analyst, "DESCRIBE members")).hasSize(3);
    }
  }

  @Test
  void onlyItsOwnClientGetsAPageAndNoneHasStatistics() throws Exception {
    Pages pages = new Pages(mesh, "matcher", "SELECT faith FROM lake.dw.members");
    HttpRequest again = HttpRequest.newBuilder(pages.untilRows()).build();
    assertThat(pages.get(again.uri()).toString())
        .contains("[[\"f")
        .doesNotContain("Bytes", "processedRows", "/executing/");
    assertThat(
            Pages.client(mesh.credentials("analyst"))
                .send(again, HttpResponse.BodyHandlers.ofString())
                .statusCode())
        .isEqualTo(404);
    assertThat(
            Pages.client(Credentials.load(mesh.cluster().resolve("credentials/admin-admin")))
                .send(again, HttpResponse.BodyHandlers.ofString())
                .statusCode())
        .isEqualTo(403);

    int own =
        Mesh.JSON
            .readTree(mesh.cluster().resolve("trino.json").toFile())
            .get("ports")
            .get(0)
            .asInt();
    HttpRequest past =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + own + "/v1/query"))
            .header("X-Trino-User", "matcher")
            .header("X-Forwarded-Proto", "https")
            .build();
    assertThat(
            HttpClient.newHttpClient()
                .send(past, HttpResponse.BodyHandlers.ofString())
                .statusCode())
        .isEqualTo(401);
  }

  @Test
  void theDoctorFindsALakeThatOthersCanRead() throws IOException {
    assertThat(mesh.pmesh("doctor")).contains("The lake: only");
    Files.setPosixFilePermissions(
        mesh.cluster().resolve("lake"), PosixFilePermissions.fromString("rwxr-xr-x"));
    assertThat(mesh.tryPmesh("doctor"))
        .matches(
            ran ->
                ran.code() == 1 && ran.output().contains("other users can reach the lake's files"));
  }

  @Test
  void changingOnlyForbiddenValuesChangesNothingThatAForbiddenClientSees() throws SQLException {
    TwoWorlds.Tally tally = new TwoWorlds(1).run(mesh, "one", "two", 30);
    assertThat(tally.answered()).isGreaterThan(10);
    assertThat(tally.blocked()).isGreaterThan(10);
  }

  @Test
  void tpchGivesTheAnswersOfAStockConnectorAndBlocksOnlyWhatTouchesAMarkedColumn()
      throws IOException, SQLException {
    List<String> blocked = new ArrayList<>();
    try (Connection etl = mesh.connect("etl", "lake/h");
        Connection stock = mesh.connect("analyst", "tpch/tiny");
        Connection analyst = mesh.connect("analyst", "lake/h")) {
      Tpc.load(etl, "tpch.tiny", "h");
      for (Map.Entry<String, String> query : Tpc.queries("tpch").entrySet()) {
        List<String> answer;
        try {
          answer = Mesh.run(analyst, query.getValue());
        } catch (SQLException e) {
          assertThat(e.getMessage()).contains("blocked by policy");
          blocked.add(query.getKey());
          answer = Mesh.run(etl, query.getValue());
        }
        assertThat(answer).as(query.getKey()).isEqualTo(Mesh.run(stock, query.getValue()));
      }
    }
    assertThat(blocked).containsExactly("q3", "q10", "q22");
  }

  /** After the others, which count all members. */
  @Test
  @Order(Order.DEFAULT + 1)
  void consentFiltersEachScan() throws Exception {
    mesh.sql(
        "etl",
        "CREATE TABLE swipes WITH (partitioning = ARRAY['member']) AS SELECT * FROM (VALUES '7', '007', '8', '9') t(member)",
        "CREATE TABLE tied AS SELECT p.city, m.id who, m.name FROM members m JOIN eu.public.profiles p ON p.id = m.id",
        "CREATE TABLE untied AS SELECT a.id, b.name FROM members a JOIN members b ON b.id = a.id + 1");
    mesh.sql(
        "etl",
        "CREATE TABLE filled (id bigint, name varchar)",
        "INSERT INTO filled SELECT id, name FROM members",
        "CREATE TABLE untied_2 AS SELECT a.id, b.name FROM members a, members b WHERE NOT EXISTS (SELECT 1 FROM (VALUES 1) x(i) JOIN (VALUES 1) y(i) ON a.id = b.id)",
        "CREATE TABLE untied_3 AS SELECT a.id, b.name FROM members a, members b, LATERAL (SELECT a.id x UNION ALL SELECT b.id)");
    mesh.sql(
        "ads",
        "CREATE TABLE totals AS SELECT count(*) n FROM members",
        "CREATE TABLE batch AS SELECT name FROM members");
    assertThat(mesh.sql("ads", "SELECT count(*) FROM batch")).containsExactly("100");
    Pages running =
        new Pages(
            mesh,
            "ads",
            "SELECT name, n FROM lake.dw.members CROSS JOIN UNNEST(sequence(1, 9000)) t(n)");
    running.untilRows();

    mesh.pmesh("consent", "withdraw", "7", "ads");

    assertThat(running.untilError()).contains("blocked by policy");
    assertThat(mesh.sql("analyst", "SELECT count(*) FROM members")).containsExactly("100");
    assertThat(
            mesh.sql(
                "ads",
                "SELECT count(*), max(r) FROM (SELECT rank() OVER (ORDER BY name) r FROM members)"))
        .containsExactly("99 99");
    assertThat(mesh.sql("ads", "SELECT count(*) FROM members WHERE if(id = 7, fail(name), true)"))
        .containsExactly("99");
    assertThat(mesh.sql("ads", "SELECT count(*) FROM filled")).containsExactly("99");
    assertThat(mesh.sql("ads", "SELECT count(*) FROM tied")).containsExactly("99");
    assertThat(mesh.sql("ads", "SELECT count(*) FROM eu.public.profiles")).containsExactly("4999");
    assertThat(mesh.sql("ads", "SELECT n FROM totals")).containsExactly("100");
    assertThat(mesh.sql("ads", "SELECT member FROM swipes LIMIT 2"))
        .containsExactlyInAnyOrder("8", "9");
    assertThat(mesh.sql("etl", "CREATE TABLE ads_list AS SELECT id FROM members"))
        .containsExactly("99");
    assertThat(
            mesh.sql("etl", "INSERT INTO ads_list SELECT id FROM eu.public.profiles WHERE id < 10"))
        .containsExactly("8");
    assertThat(
            mesh.sql(
                "etl",
                "DELETE FROM ads_list WHERE id > 10",
                "ALTER TABLE ads_list EXECUTE optimize",
                "SELECT count(*) FROM ads_list"))
        .containsExactly("17");
    mesh.assertBlocked(
        "ads",
        "SELECT name FROM untied",
        "SELECT name FROM untied_2",
        "SELECT name FROM untied_3",
        "SELECT name FROM batch",
        "SHOW STATS FOR (SELECT id FROM members)",
        "SELECT * FROM \"swipes$partitions\"",
        "DELETE FROM tied WHERE who > 0");
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void anErasureReachesCopiesOldSnapshotsAndFiles() throws Exception {
    mesh.sql(
        "etl",
        mesh.sql(
                "etl",
                "SELECT 'DROP TABLE ' || table_schema || '.' || table_name FROM information_schema.tables WHERE table_type = 'BASE TABLE' AND table_schema IN ('dw', 'h', 'one', 'two') AND table_schema || table_name <> 'dwmembers'")
            .toArray(String[]::new));
    mesh.sql(
        "etl",
        "CREATE TABLE plain WITH (compression_codec = 'NONE') AS SELECT name, id FROM members",
        "CREATE TABLE deleted WITH (compression_codec = 'NONE') AS SELECT * FROM plain",
        "DELETE FROM deleted WHERE id = 99",
        "CREATE TABLE unnamed AS SELECT count(*) n FROM members",
        "CREATE TABLE parted WITH (partitioning = ARRAY['name']) AS SELECT id, name FROM members WHERE id > 97",
        "CREATE TABLE solo AS SELECT id, name FROM members WHERE id = 99",
        "CREATE TABLE products AS SELECT id FROM members",
        "CREATE OR REPLACE TABLE products AS SELECT BIGINT '99' id");
    String before =
        mesh.sql(
                "etl",
                "SELECT snapshot_id FROM \"plain$snapshots\" ORDER BY committed_at DESC LIMIT 1")
            .get(0);
    assertThat(mesh.tryPmesh("consent", "show", "99").output()).contains("1 in lake.dw.plain");
    assertThat(filesWith("name-99.")).isNotEmpty();
    Pages failed =
        new Pages(
            mesh,
            "etl",
            "CREATE TABLE lake.dw.failed AS SELECT if(id = 1, fail('no'), id) id FROM lake.dw.members");
    assertThat(failed.untilError()).isEqualTo("no");
    // Such a file is left if one worker has finished when another fails.
    try (Stream<Path> notes = Files.list(mesh.cluster().resolve("lake/labels/unfinished"))) {
      String folder =
          notes
              .map(TrinoTest::contents)
              .filter(text -> text.contains("/failed"))
              .findAny()
              .orElseThrow();
      Files.writeString(
          Files.createDirectories(mesh.cluster().resolve(folder.replace("local://", "lake")))
              .resolve("left.parquet"),
          "name-99.");
    }

    Mesh.Ran erased = mesh.tryPmesh("consent", "erase", "99");

    assertThat(erased.code()).isEqualTo(1);
    assertThat(erased.output())
        .contains(
            "1 in lake.dw.members",
            "1 in lake.dw.plain",
            "lake.dw.unnamed may have members' data",
            "lake.dw.products may have members' data");
    assertThat(mesh.sql("etl", "SELECT id FROM products")).containsExactly("99");
    assertThat(filesWith("name-99.")).isEmpty();
    assertThat(filesWith("name-98.")).isNotEmpty();
    assertThat(mesh.sql("etl", "SELECT count(*) FROM plain")).containsExactly("99");
    assertThatThrownBy(() -> mesh.sql("etl", "SELECT * FROM plain FOR VERSION AS OF " + before))
        .hasMessageContaining("does not exist");
    for (String again :
        List.of(
            "INSERT INTO members (id) VALUES 99",
            "MERGE INTO members m USING (VALUES 99) v(id) ON m.id = v.id WHEN NOT MATCHED THEN INSERT (id) VALUES (v.id)",
            "CREATE TABLE swipes AS SELECT '99' member")) {
      assertThatThrownBy(() -> mesh.sql("etl", again), again)
          .hasMessageContaining("is an erased member's");
    }
    mesh.sql(
        "etl",
        "INSERT INTO members (id) VALUES 101",
        "UPDATE members SET name = 'x' WHERE id = 101",
        "DROP TABLE unnamed",
        "DROP TABLE products",
        "DROP TABLE plain",
        "DROP TABLE parted");
    assertThat(mesh.pmesh("consent", "erase", "--again"))
        .contains("lake: 0 rows in 0 of 3 tables, complete");
  }

  @Test
  @Order(Order.DEFAULT + 3)
  void noChangeOfATableCommitsBesideAnErasure() throws Exception {
    mesh.sql("etl", "CREATE TABLE altered AS SELECT 1 a, 2 b");
    List<String> changes =
        List.of(
            "COMMENT ON TABLE %s IS 'x'",
            "COMMENT ON COLUMN %s.a IS 'x'",
            "ALTER TABLE %s ADD COLUMN c int",
            "ALTER TABLE %s ALTER COLUMN a SET DATA TYPE bigint",
            "ALTER TABLE %s SET PROPERTIES format = 'ORC'",
            "ALTER TABLE %s RENAME COLUMN a TO d",
            "ALTER TABLE %s DROP COLUMN b",
            "ANALYZE %s",
            "DROP TABLE %s");
    List<Pages> begun = new ArrayList<>();
    for (String change : changes) {
      begun.add(new Pages(mesh, "etl", change.formatted("lake.dw.altered")));
    }

    mesh.pmesh("consent", "erase", "--again");

    for (Pages each : begun) {
      assertThat(each.untilError()).contains("an erasure has run");
    }
    mesh.sql(
        "etl", changes.stream().map(change -> change.formatted("altered")).toArray(String[]::new));
  }

  @Test
  @Order(Order.DEFAULT + 4)
  void nobodyReadsAnErasedMemberWhomTheLakeStillHas() throws SQLException {
    mesh.sql("etl", "CREATE TABLE swipes AS SELECT * FROM (VALUES '50', '050', NULL) t(member)");
    assertThat(mesh.tryPmesh("consent", "erase", "50", "--trino", mesh.shard(0)).output())
        .contains("does not answer");
    assertThat(mesh.sql("etl", "SELECT member FROM swipes"))
        .containsExactlyInAnyOrder("050", "null");
  }

  /** Manifests have columns' bounds, and are compressed. */
  private static List<Path> filesWith(String text) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> all = Files.walk(mesh.cluster().resolve("lake"))) {
      for (Path file : all.toList()) {
        if (file.toString().contains(text)
            || (Files.isRegularFile(file) && contents(file).contains(text))) {
          found.add(file);
        }
      }
    }
    return found;
  }

  private static String contents(Path file) {
    try {
      return decoded(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String decoded(Path file) throws IOException {
    var bytes = new ByteArrayOutputStream();
    if (file.toString().endsWith(".avro")) {
      try (var blocks =
          new DataFileStream<>(Files.newInputStream(file), new GenericDatumReader<>())) {
        blocks.forEach(record -> bytes.writeBytes(record.toString().getBytes(UTF_8)));
      }
    } else {
      Files.copy(file, bytes);
    }
    return bytes.toString(StandardCharsets.ISO_8859_1);
  }
}
