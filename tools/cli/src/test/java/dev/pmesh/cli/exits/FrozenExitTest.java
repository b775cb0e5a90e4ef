package dev.pmesh.cli.exits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.exits.FileSink;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The fence at a plain exit, with a real control plane and a writer in a process of its own. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class FrozenExitTest {
  /** Enough that the write sticks in the pipe, with the secret still to come. */
  private static final String RECORD = " ".repeat(1 << 20) + "faith";

  /** So that the fence ends as early as it can. */
  private static final Shape NO_RESERVES = Shape.local(3, 1, 0, 0, false).withLeases(5000, 0);

  private static final String POLICY =
      """
      purposes: [analytics]
      categories:
        religion: {owner: privacy, allow: [%s]}
      destinations:
        writer: {kind: service, carrier: true}
        export: {kind: sink, purposes: [analytics]}
      sources:
        route:entry: [religion]
      """;

  @Test
  void aWriterStoppedInAHandOverAndContinuedAfterTheFenceWritesNothingMore(@TempDir Path dir)
      throws Exception {
    Path pipe = dir.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    ClusterFolder folder = new ClusterFolder(dir.resolve("cluster"));
    try (Cluster cluster = new Cluster(Topology.of(NO_RESERVES), 0, folder)) {
      cluster.start();
      cluster.awaitReady();
      List<String> control = folder.controlAddresses();
      Path credentials = folder.credentials(new Identity(Role.SERVICE, "writer")).dir();
      List<String> args = List.of(credentials.toString(), String.join(",", control), "" + pipe);
      try (AdminClient admin = new AdminClient(folder.credentials(Role.ADMIN), control)) {
        admin.apply(POLICY.formatted("analytics"));
        try (Child writer =
                Child.start(Jvm.launch("writer", dir, 128, Exporter.class.getName(), args));
            InputStream reader = new BufferedInputStream(new FileInputStream(pipe.toFile()))) {
          assertThat(new String(reader.readNBytes(RECORD.length()), UTF_8)).endsWith("faith");
          assertThat(reader.read()).as("the start of the second record").isEqualTo(' ');
          // Only a full pipe holds the writer inside a write.
          await().until(() -> reader.available() > 60 << 10);

          writer.pause();
          admin.apply(POLICY.formatted(""));
          writer.resume();

          assertThat(new String(reader.readAllBytes(), UTF_8)).isBlank();
          assertThat(writer.exitCode()).as("killed by the kernel").isEqualTo(128 + 9);
        }
      }
    }
  }

  /** Writes the record twice. Arguments: credentials, control addresses, and the file. */
  public static final class Exporter {
    private Exporter() {}

    public static void main(String[] args) throws Exception {
      try (Enforcer enforcer =
              Enforcer.connect(Path.of(args[0]), Splitter.on(',').splitToList(args[1]));
          FileSink sink = FileSink.open(enforcer, "export", Path.of(args[2]));
          Scope scope = enforcer.enter("entry")) {
        for (String piece : Splitter.fixedLength(4096).split(RECORD + RECORD)) {
          sink.write(piece.getBytes(UTF_8));
        }
      }
    }
  }
}
