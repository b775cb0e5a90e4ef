package dev.pmesh.tidewell.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** The baseline, the mesh and the peer in turn. */
class BenchTurnsTest extends WholeRuns {
  @Test
  void threeSidesTakeTurnsAndOnlyTheGuardedOneKeepsEveryPromise() {
    JsonNode found =
        pmesh(
            "bench-turns",
            "" + DEMO,
            "--rate=15",
            "--turns=2",
            "--seconds=8",
            "--warmup=10",
            "--peer");

    assertThat(found.at("/sides/0/result/violations/forbidden").asLong()).isPositive();
    assertKeptAndTested(found.at("/sides/1/result"));
    JsonNode peer = found.at("/sides/2/result");
    assertThat(peer.at("/violations/forbidden").asLong(-1)).isZero();
    assertThat(peer.at("/violations/unaudited")).isEqualTo(peer.get("declassifications_judged"));
    assertThat(peer.path("needless_blocks").asLong(-1)).isZero();
    assertThat(peer.at("/sinks/match_suggestions/categories/religion").asLong()).isPositive();
    assertThat(peer.at("/sinks/ad_targeting/delivered").asLong()).isPositive();
    assertThat(peer.at("/sinks/ad_targeting/blocked").asLong()).isPositive();
    assertThat(found.at("/peer_windows/0/lines/0/figure").asText()).contains("the tax");
    for (JsonNode side : found.path("sides")) {
      assertThat(side.at("/result/windows/steady.0/requests/offered").asLong()).isPositive();
      assertThat(side.at("/result/windows/resting.0/requests/offered").asLong(-1)).isZero();
    }
    assertThat(found.at("/windows/0/lines/0/figure").asText()).contains("the tax");
  }
}
