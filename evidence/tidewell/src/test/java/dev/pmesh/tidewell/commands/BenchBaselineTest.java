package dev.pmesh.tidewell.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** A run with no mesh, which the checker must fault. */
class BenchBaselineTest extends WholeRuns {
  @Test
  void theCheckerCatchesTheBaseline() {
    JsonNode result = pmesh("bench", "" + DEMO, "--rate=15", "--seconds=20", "--baseline");

    assertThat(result.at("/violations/forbidden").asLong()).isPositive();
    assertThat(result.at("/violations/after_fence").asLong()).isPositive();
    assertThat(result.at("/violations/lost").asLong()).isZero();
    assertThat(result.path("blocks").asLong()).isZero();
    assertThat(result.at("/not_injected/0").asText()).contains("policy_leader");
  }
}
