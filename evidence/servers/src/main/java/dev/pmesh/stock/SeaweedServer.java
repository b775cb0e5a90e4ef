package dev.pmesh.stock;

import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * SeaweedFS as an S3 server on loopback, with no telemetry. Clients use path-style addresses, any
 * region, and the keys here.
 */
public final class SeaweedServer implements AutoCloseable {
  public static final String ACCESS_KEY = "tests";
  public static final String SECRET_KEY = "tests-secret";

  private static final Path PROGRAM =
      Path.of(System.getProperty("pmesh.weed", "/opt/seaweedfs/bin/weed"));

  private static final String IDENTITIES =
      """
      {"identities": [{"name": "tests", "actions": ["Admin", "Read", "Write", "List", "Tagging"],
        "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
      """;

  private final int port = Ports.free();
  private final Child child;

  /** Whether the program is where .ci/run puts it, or where {@code -Dpmesh.weed} says. */
  public static boolean isInstalled() {
    return Files.isExecutable(PROGRAM);
  }

  /** Returns once it listens. It keeps its data and its log in the folder. */
  public SeaweedServer(Path folder) throws IOException {
    Path data = Files.createDirectories(folder.resolve("data"));
    Path identities =
        Files.writeString(folder.resolve("s3.json"), IDENTITIES.formatted(ACCESS_KEY, SECRET_KEY));
    List<String> command =
        new ArrayList<>(
            List.of(
                PROGRAM.toString(),
                "server",
                "-dir=" + data,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=2000",
                "-volume.minFreeSpace=100MiB",
                "-volume.preStopSeconds=0",
                "-filer",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=" + identities,
                "-s3.localSocket=s3.sock",
                "-s3.port=" + port,
                "-s3.port.grpc=" + Ports.free(),
                "-s3.port.iceberg=0"));
    for (String part : List.of("master", "volume", "filer")) {
      command.add("-%s.port=%d".formatted(part, Ports.free()));
      command.add("-%s.port.grpc=%d".formatted(part, Ports.free()));
    }
    child = Child.start(new Launch("seaweedfs", command, folder));
    child.await("S3's port", Duration.ofMinutes(2), () -> Ports.listening("127.0.0.1", port));
  }

  public URI endpoint() {
    return URI.create("http://127.0.0.1:" + port);
  }

  /** For faults. */
  public Child process() {
    return child;
  }

  @Override
  public void close() {
    child.kill();
  }
}
