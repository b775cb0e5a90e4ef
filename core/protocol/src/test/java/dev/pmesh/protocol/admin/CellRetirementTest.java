package dev.pmesh.protocol.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.ClusterStatus;
import dev.pmesh.protocol.wire.Endpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class CellRetirementTest {
  @Test
  void aFullDiskIsInTheWayOnlyInTheHeir() {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    for (String cell : List.of("roomy", "full")) {
      Endpoint warden = Endpoint.newBuilder().setName(cell + "-0").build();
      status.getDirectoryBuilder().addCellsBuilder().setName(cell).addWardens(warden);
      var node = status.addNodesBuilder().setReachable(true).setNode(warden);
      node.getAuditBuilder().setWritable(cell.equals("roomy"));
    }
    assertThat(CellRetirement.obstacle(status.build(), "full", "roomy")).isEmpty();
    assertThat(CellRetirement.obstacle(status.build(), "roomy", "full"))
        .hasValueSatisfying(cause -> assertThat(cause).contains("full-0 is full"));

    status.getNodesBuilder(0).getAuditBuilder().setSealed(true);
    assertThat(CellRetirement.obstacle(status.build(), "full", "roomy"))
        .hasValueSatisfying(cause -> assertThat(cause).contains("roomy-0", "retired cell"));
  }
}
