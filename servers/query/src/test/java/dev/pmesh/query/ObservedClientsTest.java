package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class ObservedClientsTest extends OnEngine {
  @Test
  void aClientThatObservesGetsWhatIsForbidden() throws Exception {
    String sql = "SELECT faith FROM members WHERE id = 1";
    mesh.apply(POLICY.replace("marketer:   {", "marketer: {observe: true, stateless: true, "));
    assertThat(ask("marketer", sql)).containsExactly("quaker");
    assertThat(audit(AuditEvent.Kind.OBSERVED, "marketer")).isNotEmpty();
    mesh.apply(POLICY);
    assertThat(psql("marketer", sql)).contains("blocked").doesNotContain("quaker");
  }

  @Test
  void anEngineThatObservesRunsWhatItCannotTraceForThoseWhoMaySeeIt() throws Exception {
    String sql = "SELECT id FROM members WHERE id = %s AND pg_backend_pid() > 0";
    mesh.apply(POLICY.replace("query:      {", "query: {observe: true, "));
    assertThat(psql("matchmaker", sql.formatted(1))).isEqualTo("1\n");
    try (Connection matchmaker = connect("matchmaker")) {
      assertThat(run(matchmaker, sql.formatted("?"), 1L)).containsExactly("1");
    }
    assertThat(psql("marketer", sql.formatted(1))).contains("blocked");
  }
}
