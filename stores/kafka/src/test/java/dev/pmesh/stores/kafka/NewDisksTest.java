package dev.pmesh.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.kafka.StatusPort.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  @Test
  void aCopiedClusterThatIsKilledInItsFirstStartStartsAgain(@TempDir Path root) throws IOException {
    List<Path> folders = threeCopies(root);
    List<NewDisks> first = start(folders);
    for (NewDisks node : first) {
      assertThat(mayVote(node, folders)).isTrue();
    }
    first.get(0).mayServe(withAPartitionThatAwaitsNode4(), List.of(1, 2), id -> Optional.of(true));
    assertThat(NewDisks.isMarked(folders.get(0))).isFalse();

    NewDisks second = start(folders).get(1);
    assertThat(mayVote(second, folders)).isTrue();
    NewDisks.Marks marks = id -> Optional.of(NewDisks.isMarked(folders.get(id)));
    assertThat(second.mayServe(withAPartitionThatAwaitsNode4(), List.of(0, 2), marks)).isTrue();
  }

  @Test
  void copiesOfFoldersThatWereAllCopiesAreLostDisksBesideOneThatHasServed(@TempDir Path root)
      throws IOException {
    List<Path> folders = threeCopies(root);
    List<NewDisks> first = start(folders);
    for (NewDisks node : first) {
      assertThat(mayVote(node, folders)).isTrue();
    }
    first.get(0).beginCatchUp(withAPartitionThatAwaitsNode4());
    for (Path copiedAgain : folders.subList(1, 3)) {
      Files.createFile(copiedAgain.resolve("inode-0"));
    }
    for (NewDisks node : start(folders)) {
      assertThat(mayVote(node, folders)).isFalse();
    }
  }

  private static List<Path> threeCopies(Path root) throws IOException {
    List<Path> folders = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      Path copy = Files.createDirectory(root.resolve("node" + node));
      Files.createFile(copy.resolve("meta.properties"));
      Files.createFile(copy.resolve("inode-0")); // Named after the original's inode.
      folders.add(copy);
    }
    return folders;
  }

  private static List<NewDisks> start(List<Path> folders) throws IOException {
    List<NewDisks> nodes = new ArrayList<>();
    for (Path logs : folders) {
      NewDisks node = new NewDisks(folders.size(), nodes.size(), logs);
      node.markIfNew();
      nodes.add(node);
    }
    return nodes;
  }

  private static boolean mayVote(NewDisks node, List<Path> folders) throws IOException {
    LogEnd end = new LogEnd(1, 7);
    Status same = new Status(StatusPort.Stage.WAITING, end, end, new Election(1, 0));
    List<Boolean> copies = new ArrayList<>();
    for (Path logs : folders) {
      copies.add(NewDisks.isCopy(logs));
    }
    return node.mayVote(
        end,
        Map.of(0, same, 1, same, 2, same),
        id -> Optional.of(NewDisks.isMarked(folders.get(id))),
        id -> Optional.of(copies.get(id)));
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
