package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.audit.AuditEvent.Kind;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.query.wire.Link;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** The ways in which SQL can get round a check, as a plain client would try them. */
class HazardsTest extends OnEngine {
  private static final String ENDLESS =
      "FROM members, generate_series(1, 20000) a, generate_series(1, 2000000) b";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT faith FROM members",
        "SELECT id FROM members WHERE faith = 'quaker'",
        "SELECT a.id FROM members a JOIN members b ON a.faith = b.faith",
        "SELECT a.id FROM members a JOIN members b USING (faith)",
        "SELECT a.id FROM members a NATURAL JOIN members b",
        "SELECT count(*) FROM members GROUP BY faith",
        "SELECT city FROM members GROUP BY city HAVING max(faith) > 'a'",
        "SELECT id FROM members ORDER BY faith LIMIT 1",
        "SELECT DISTINCT ON (faith) id FROM members",
        "SELECT count(*) OVER (PARTITION BY faith) FROM members",
        "SELECT CASE WHEN faith IS NULL THEN 0 ELSE 1 END FROM members",
        "SELECT count(*) FILTER (WHERE faith = 'sikh') FROM members",
        "WITH w AS (SELECT id FROM members WHERE faith = 'sikh') SELECT id FROM w",
        "SELECT id FROM some_quakers",
        "SELECT count(*) FROM quakers",
        "SELECT id FROM members m WHERE 1 = (SELECT count(*) FROM members o WHERE o.faith = m.faith)",
        "SELECT id FROM members m WHERE NOT EXISTS (SELECT 1 FROM quakers q WHERE q.id = m.id)",
        "SELECT 9 UNION SELECT id FROM members WHERE faith = 'sikh'",
        "SELECT id FROM members EXCEPT SELECT id FROM quakers",
        "SELECT id FROM members LIMIT (SELECT count(faith) FROM members)",
        "SELECT to_json(m) FROM members m",
        "EXPLAIN SELECT id FROM members WHERE faith = 'quaker'"
      })
  void anyInfluenceOfFaithIsBlockedForAdsAndReachesMatchmaking(String sql) throws SQLException {
    assertThat(ask("matchmaker", sql)).isNotEmpty();
    assertBlocked("marketer", () -> ask("marketer", sql));
  }

  @Test
  void adsGetTheOtherColumns() throws SQLException {
    assertThat(ask("marketer", "SELECT name FROM members WHERE city = 'Oslo' ORDER BY 1"))
        .containsExactly("Ann", "Cy");
  }

  @Test
  void writesToAnAdsTableThatDependOnFaithChangeNothing() throws SQLException {
    assertThat(ask("matchmaker", "INSERT INTO ads_picks SELECT id FROM members"))
        .containsExactly("3");
    for (String write :
        List.of(
            "INSERT INTO ads_picks SELECT id + 10 FROM quakers",
            "UPDATE ads_picks p SET id = p.id + 10 FROM members m WHERE m.id = p.id AND faith = 'sikh'",
            "MERGE INTO ads_picks p USING quakers q ON p.id = q.id WHEN MATCHED THEN DELETE",
            "DELETE FROM ads_picks WHERE id IN (SELECT id FROM quakers)")) {
      assertBlocked("ads_picks", () -> ask("matchmaker", write));
    }
    assertThat(ask("marketer", "SELECT id FROM ads_picks ORDER BY 1"))
        .containsExactly("1", "2", "3");
  }

  @Test
  void aCountOfChangedRowsIsAResultToo() throws SQLException {
    assertBlocked(
        "marketer",
        () -> ask("marketer", "INSERT INTO t_notes (body) SELECT 'counted' FROM quakers"));
    assertThat(direct("SELECT 1 FROM public.t_notes WHERE body = 'counted'")).isEmpty();
  }

  @Test
  void anErrorQuotesAValueOnlyToThoseWhoMaySeeIt() {
    String cast = "SELECT faith::int FROM members WHERE id = 1";
    assertThatThrownBy(() -> ask("matchmaker", cast)).hasMessageContaining("quaker");
    assertBlocked("marketer", () -> ask("marketer", cast));
    // The failing row would be quoted whole, with columns that the statement does not name.
    assertBlocked("marketer", () -> ask("marketer", "UPDATE members SET id = NULL WHERE id = 1"));
  }

  @Test
  void aPlainClientWritesOnlyIfThePolicyLabelsWhatItSends() throws SQLException {
    assertThat(ask("visitor", "SELECT name FROM members WHERE id = 2")).containsExactly("Bo");
    assertBlocked("query", () -> ask("visitor", "INSERT INTO t_notes (body) VALUES ('x')"));
  }

  @Test
  void anUnknownNameAndACarrierWithoutAnEnforcerGetNothing() {
    assertBlocked("stranger", () -> ask("stranger", "SELECT name FROM members"));
    assertBlocked("app", () -> ask("app", "SELECT faith FROM members"));
  }

  @Test
  void aTighteningStopsAPreparedPlan() throws SQLException {
    try (Connection ads = connect("marketer");
        PreparedStatement city = ads.prepareStatement("SELECT city FROM members WHERE id = ?")) {
      city.setLong(1, 2);
      for (int i = 0; i < 10; i++) {
        assertThat(rows(city.executeQuery())).containsExactly("Rome");
      }
      mesh.apply(TIGHTER);
      assertBlocked("marketer", city::executeQuery);
      assertThat(run(ads, "SELECT name FROM members WHERE id = 2")).containsExactly("Bo");
    }
  }

  @Test
  void aTighteningStopsACursorWhoseRowsTheEngineHasFetched() throws SQLException {
    try (Connection ads = connect("marketer");
        Statement statement = ads.createStatement()) {
      ads.setAutoCommit(false);
      statement.setFetchSize(1);
      ResultSet cities = statement.executeQuery("SELECT city FROM members");
      assertThat(cities.next()).isTrue();
      mesh.apply(TIGHTER);
      assertBlocked("marketer", cities::next);
    }
  }

  @Test
  void aTighteningStopsAQueryThatHasNotProducedARowYet() throws Exception {
    FutureTask<List<String>> query =
        new FutureTask<>(() -> ask("marketer", "SELECT count(city) AS slow " + ENDLESS));
    new Thread(query).start();
    await().atMost(PATIENCE).until(() -> backends("slow").contains("active"));
    mesh.apply(TIGHTER);
    assertThatThrownBy(query::get).hasMessageContaining("blocked by policy");
    assertThat(backends("slow")).doesNotContain("active");
  }

  /**
   * If the tightening finds the engine between two writes, it sends a block and stays connected.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClientThatStopsReadingHoldsUpNeitherMemoryNorATightening(boolean stuck) throws Exception {
    try (RawClient ads = new RawClient("marketer")) {
      ads.query("SELECT city AS stuck, repeat('x', 1000) " + ENDLESS);
      assertThat(ads.read().type()).isEqualTo('T');
      // The socket's buffers fill, and the engine stops asking the warehouse for rows.
      String idle =
          "SELECT 1 FROM pg_stat_activity WHERE state = 'idle in transaction' AND state_change < now() - interval '1 s'";
      if (stuck) {
        await().atMost(PATIENCE).until(() -> !direct(idle).isEmpty() && engineWaitsForAClient());
      }
      mesh.apply(TIGHTER);
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  direct("SELECT 1 FROM pg_locks WHERE relation = 'public.members'::regclass")
                      .isEmpty());
      if (stuck) {
        await().atMost(PATIENCE).until(() -> !engineWaitsForAClient());
      }
      assertThat(ads.drainUntilCutOrBlocked()).isLessThan(64 << 20);
    }
  }

  private static boolean engineWaitsForAClient() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(
            frame ->
                frame.getClassName().equals(Link.class.getName())
                    && frame.getMethodName().equals("flush"));
  }

  @Test
  void withoutALeaseOrAnAuditTheAnswerIsARefusal() throws SQLException {
    try (Connection ads = connect("marketer")) {
      mesh.failAudit();
      assertThatThrownBy(() -> run(ads, "SELECT faith FROM members"))
          .hasMessageContaining("refused")
          .hasFieldOrPropertyWithValue("SQLState", "53000");
      mesh.dropLeases();
      assertThatThrownBy(() -> run(ads, "SELECT name FROM members"))
          .hasMessageContaining("no lease");
      mesh.restoreLeases();
      assertThat(run(ads, "SELECT name FROM members")).hasSize(3);
    }
  }

  @Test
  void resultsArePartialOnlyOnAConnectionThatAsksForThat() throws SQLException {
    try (QueryClient app = QueryClient.connect(mesh.enforcer("app"), "query", addresses())) {
      try (Scope scope = mesh.enforcer("app").enter("job")) {
        app.update("INSERT INTO t_clicks VALUES (1, 'a'), (3, 'c')");
      }
      try (Scope scope = mesh.enforcer("app").enter("job", mesh.label("no_ads"))) {
        app.update("INSERT INTO t_clicks VALUES (2, 'b')");
      }
    }
    String pages = "SELECT page FROM t_clicks ORDER BY id";
    try (Connection ads = connect("marketer")) {
      assertBlocked("marketer", () -> run(ads, pages));
      run(ads, "SET pmesh.permitted_rows = on");
      assertThat(run(ads, pages)).containsExactly("a", "c");
      assertThat(audit(Kind.OMISSION, "marketer"))
          .singleElement()
          .hasFieldOrPropertyWithValue("count", 1L);
      assertBlocked("marketer", () -> ask("marketer", pages));
      assertBlocked("marketer", () -> run(ads, "SELECT faith FROM members"));
    }
    PGSimpleDataSource fromTheStart = source(Role.PLAIN, "marketer");
    fromTheStart.setOptions("-c pmesh.permitted_rows=on");
    try (Connection ads = fromTheStart.getConnection()) {
      assertThat(run(ads, "SELECT count(*) FROM t_clicks")).containsExactly("2");
    }
    assertThat(ask("matchmaker", pages)).containsExactly("a", "b", "c");
  }

  private static void assertBlocked(String destination, ThrowingCallable call) {
    int before = audit(Kind.BLOCK, destination).size();
    assertThatThrownBy(call)
        .hasFieldOrPropertyWithValue("SQLState", "42501")
        .hasMessageContaining("pmesh why")
        .hasMessageNotContainingAny("quaker", "sikh");
    assertThat(audit(Kind.BLOCK, destination)).hasSize(before + 1);
  }
}
