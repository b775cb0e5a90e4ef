package dev.pmesh.local.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewDisksTest {
  @Test
  void anEmptyLastLeaderWaitsToHearWhetherItsPartitionsOtherDisksAreThere(@TempDir Path logs)
      throws IOException {
    NewDisks disks = new NewDisks(5, 4, logs);
    disks.markIfNew();
    MetadataImage metadata = withAPartitionThatAwaitsNode4();

    assertThat(disks.mayServe(metadata, List.of(0, 1, 2), node -> Optional.of(false))).isFalse();
    assertThat(disks.mayServe(metadata, List.of(1, 2, 3), node -> Optional.of(false))).isTrue();
    assertThat(disks.mayServe(metadata, List.of(1, 2, 3), node -> Optional.of(node == 3)))
        .isFalse();
  }

  private static MetadataImage withAPartitionThatAwaitsNode4() {
    MetadataDelta delta = new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
    for (int node = 0; node < 5; node++) {
      delta.replay(new RegisterBrokerRecord().setBrokerId(node).setFenced(true));
    }
    Uuid topic = new Uuid(7, 7);
    delta.replay(new TopicRecord().setName("events").setTopicId(topic));
    delta.replay(
        new PartitionRecord()
            .setTopicId(topic)
            .setReplicas(List.of(4, 2, 3))
            .setLeader(-1)
            .setLastKnownElr(List.of(4)));
    return delta.apply(new MetadataProvenance(7, 1, 0, true));
  }
}
