package dev.pmesh.tidewell.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import dev.pmesh.tidewell.plan.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A run in which nodes fail. */
class BenchFaultsTest extends WholeRuns {
  @Test
  void thePromisesHoldWhileNodesOfEveryKindFail() throws IOException {
    ObjectNode workload = Json.read(DEMO, ObjectNode.class).put("duration_s", 70);
    workload.set(
        "timeline",
        Json.MAPPER.readTree(
            """
            [{"at_s": 2, "op": "pause", "role": "service:ad_server", "count": 1, "for_s": 9},
             {"at_s": 3, "op": "tighten", "rules": [["clicks", "ads"]]},
             {"at_s": 12, "op": "partition", "role": "audit", "away_from": "all", "for_s": 8},
             {"at_s": 13, "op": "tighten", "rules": [["profile", "training"]]},
             {"at_s": 22, "op": "wipe", "role": "policy_leader", "for_s": 1},
             {"at_s": 24, "op": "kill", "role": "queue", "for_s": 3},
             {"at_s": 42, "op": "power_loss", "role": "policy", "share": 1, "for_s": 1},
             {"at_s": 55, "op": "revoke_declassifier", "name": "score_only"}]
            """));
    Json.write(dir.resolve("faults.json"), workload);

    JsonNode result = pmesh("bench", "" + dir.resolve("faults.json"), "--rate=10");

    assertKeptAndTested(result);
    assertThat(result.path("fence_ms")).hasSize(3);
    // Without root, the partition is left out and the power loss is only a kill, and it says so.
    assertThat(ImmutableList.copyOf(result.path("faults")))
        .hasSize(5)
        .allMatch(fault -> !fault.path("hit").isEmpty() || !fault.path("not_injected").isEmpty());
  }
}
