package dev.pmesh.tidewell.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pmesh.tidewell.Workloads;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A size that is drawn can be 0, and such a row is still there. */
class EmptyRowsTest extends WholeRuns {
  @Test
  void joinsReadRowsOfNoBytes() {
    Path file = Workloads.edited("demo", dir, EmptyRowsTest::keepOnlyJoinsOfTinyRows);

    JsonNode result =
        pmesh("bench", "" + file, "--rate=5", "--seconds=3", "--warmup=0", "--baseline");

    assertThat(result.path("failures").toString()).doesNotContain("a join returned");
    assertThat(result.at("/work/rows_read").asLong()).isPositive();
  }

  private static void keepOnlyJoinsOfTinyRows(ObjectNode workload) {
    workload.remove(List.of("tables", "topics", "consumers", "timeline"));
    workload.withObject("/services").retain("gateway", "matcher", "analyst");
    workload.withObject("/requests/0").putArray("steps");
    workload.withObject("/queries/0").put("per_request", 1);
    workload.withObject("/warehouse/0").putArray("bytes").add(1).add(200);
  }
}
