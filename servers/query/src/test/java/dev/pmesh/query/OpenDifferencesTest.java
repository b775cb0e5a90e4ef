package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs by which the engine differs from PostgreSQL. */
class OpenDifferencesTest extends OnEngine {
  @Test
  void copyReadsABareNumberInItsColumnsUnit() throws Exception {
    try (Connection admin = warehouse.admin()) {
      enrol(admin, "warehouse", "CREATE TABLE t_spans (span interval day)", mesh.policy());
    }
    assertThat(psql("marketer", "COPY t_spans FROM STDIN;\n30\n\\.\n")).contains("COPY 1");

    List<String> stored = direct("SELECT span FROM public.t_spans");
    ExpectedFailure.of(
        "copy-misreads-intervals", () -> assertThat(stored).containsExactly("30 days"));
  }

  @Test
  void deepConditionIsAnsweredOrRefusedAsTooComplex() throws Exception {
    String condition = "(".repeat(60) + "id = 1" + (" AND true".repeat(900) + ")").repeat(60);

    String answer =
        psql("marketer", "\\set VERBOSITY sqlstate\nSELECT name FROM members WHERE " + condition);
    ExpectedFailure.of(
        "deep-condition-ends-session", () -> assertThat(answer).containsAnyOf("Ann", "54001"));
  }
}
