package dev.pmesh.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionCopyTest {
  private static final Uuid TOPIC = new Uuid(7, 7);
  private static final String FULL = "records ".repeat(50_000);

  private Path theirs;
  private Path ours;

  @BeforeEach
  void fill(@TempDir Path dir) throws IOException {
    theirs = Files.createDirectories(dir.resolve("peer/logs/likes-0"));
    Files.writeString(theirs.resolve("partition.metadata"), "version: 0\ntopic_id: " + TOPIC);
    Files.writeString(theirs.resolve("0.log"), FULL);
    Files.writeString(theirs.resolve("0.index"), "stale");
    ours = Files.createDirectories(dir.resolve("self/logs/likes-0"));
    Files.writeString(ours.resolve("5.log"), "short");
  }

  @Test
  void aCopyThatBreaksOffChangesNothingAndTheNextOneReplacesTheFolder() throws IOException {
    byte[] whole = sent(TOPIC);

    assertThatThrownBy(() -> receive(Arrays.copyOf(whole, whole.length - 1)))
        .isInstanceOf(EOFException.class);
    assertThat(ours.toFile().list()).containsExactly("5.log");

    assertThat(receive(whole)).isTrue();
    assertThat(ours.toFile().list()).containsExactlyInAnyOrder("0.log", "partition.metadata");
    assertThat(ours.resolve("0.log")).hasContent(FULL);
  }

  @Test
  void aFolderOfAnEarlierTopicWithTheSameNameIsNotCopied() throws IOException {
    assertThat(receive(sent(new Uuid(8, 8)))).isFalse();
    assertThat(ours.toFile().list()).containsExactly("5.log");
  }

  private byte[] sent(Uuid topic) throws IOException {
    var bytes = new ByteArrayOutputStream();
    PartitionCopy.send(theirs, topic, new DataOutputStream(bytes));
    return bytes.toByteArray();
  }

  private boolean receive(byte[] bytes) throws IOException {
    return PartitionCopy.receive(new DataInputStream(new ByteArrayInputStream(bytes)), ours);
  }
}
