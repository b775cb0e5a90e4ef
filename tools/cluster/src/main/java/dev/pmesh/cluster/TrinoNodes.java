package dev.pmesh.cluster;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts a coordinator and workers of Trino as processes of a local cluster. */
public final class TrinoNodes {
  static final String PREFIX = "trino-";

  private static final Duration START_LIMIT = Duration.ofMinutes(5);

  private final ClusterFolder folder;
  private final TrinoPlan plan;
  private final Path home;
  private final Path jdk;

  /** {@code home} has Trino's {@code lib} and {@code plugin}. */
  public TrinoNodes(ClusterFolder folder, TrinoPlan plan, Path home, Path jdk) {
    this.folder = folder;
    this.plan = plan;
    this.home = home.toAbsolutePath();
    this.jdk = jdk;
  }

  public static Path lakeDir(ClusterFolder folder) {
    return folder.dir().resolve("lake");
  }

  /** It has the nodes' folders, their shared secret, and the keys to the lake's storage. */
  public static Path dir(ClusterFolder folder) {
    return folder.dir().resolve("trino");
  }

  /** Trino's {@code s3.*} settings, as they were last given. */
  public static Properties storage(ClusterFolder folder) throws IOException {
    Path kept = dir(folder).resolve("storage.properties");
    return Files.exists(kept) ? TrinoFiles.load(kept) : new Properties();
  }

  /**
   * Starts the nodes that do not run, or all if their settings have changed. They outlive this JVM.
   */
  public void start(@Nullable Path storageSettings) throws IOException {
    Properties storage =
        storageSettings == null ? storage(folder) : TrinoFiles.load(storageSettings);
    // Otherwise the SDK would look for keys elsewhere, and the doctor could not tell who has them.
    Preconditions.checkArgument(
        plan.lake().isEmpty()
            || storage
                .keySet()
                .containsAll(Set.of("s3.aws-access-key", "s3.aws-secret-key", "s3.region")),
        "a lake in S3 needs --storage, a file with s3.aws-access-key, s3.aws-secret-key and s3.region");
    for (Path own : List.of(dir(folder), lakeDir(folder))) {
      Files.setPosixFilePermissions(
          Files.createDirectories(own), PosixFilePermissions.fromString("rwx------"));
    }
    TrinoFiles.save(storage, dir(folder).resolve("storage.properties"));
    Path secret = dir(folder).resolve("secret");
    if (!Files.exists(secret) || Files.size(secret) == 0) {
      Files.writeString(secret, UUID.randomUUID().toString());
    }
    TrinoFiles files = new TrinoFiles(folder, plan, home, storage);
    boolean changed = !TrinoPlan.of(folder).equals(Optional.of(plan));
    for (int node = 0; node < plan.ports().size(); node++) {
      changed |= files.write(node, dir(folder).resolve(name(node)), Files.readString(secret));
    }
    if (changed) {
      var unused = Detached.stopTrino(folder);
    }
    plan.save(folder);

    Set<String> running =
        Detached.running(folder).stream().map(Detached::name).collect(toImmutableSet());
    List<Child> started = new ArrayList<>();
    for (int node = 0; node < plan.ports().size(); node++) {
      if (!running.contains(name(node))) {
        requireFree("127.0.0.1", plan.ports().get(node));
        if (node == 0) {
          requireFree(plan.door().getHost(), plan.door().getPort());
        }
        Child child = Child.start(launch(node), Map.of("AWS_EC2_METADATA_DISABLED", "true"));
        started.add(child);
        Detached.add(folder, child);
      }
    }
    for (Child child : started) {
      child.await("its start", START_LIMIT, () -> hasStarted(plan.ports().get(index(child))));
    }
    started.forEach(Child::detach);
  }

  private int index(Child child) {
    return IntStream.range(0, plan.ports().size())
        .filter(node -> name(node).equals(child.launch().name()))
        .findFirst()
        .orElseThrow();
  }

  private static boolean hasStarted(int port) {
    try {
      URLConnection info =
          URI.create("http://127.0.0.1:" + port + "/v1/info").toURL().openConnection();
      info.setReadTimeout(5000);
      try (InputStream in = info.getInputStream()) {
        return !new ObjectMapper().readTree(in).path("starting").asBoolean(true);
      }
    } catch (IOException notYet) {
      return false;
    }
  }

  private static void requireFree(String host, int port) {
    Preconditions.checkState(
        !Ports.listening(host, port),
        "Trino needs %s:%s, where another program listens",
        host,
        port);
  }

  private static String name(int node) {
    return PREFIX + (node == 0 ? "coordinator" : "worker-" + node);
  }

  private Launch launch(int node) {
    List<String> command =
        new ArrayList<>(
            List.of(
                // A session of its own keeps the node from ending with this terminal.
                "setsid",
                jdk.resolve("bin/java").toString(),
                "-Xmx" + plan.heap(),
                "-XX:+UseG1GC",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ReservedCodeCacheSize=256M",
                "-XX:PerMethodRecompilationCutoff=10000",
                "-XX:PerBytecodeRecompilationCutoff=10000",
                "-Djdk.nio.maxCachedBufferSize=2000000",
                "-Djdk.attach.allowAttachSelf=true",
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dpmesh.node=" + name(node),
                "-Dconfig=etc/config.properties"));
    command.addAll(
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToList(Strings.nullToEmpty(System.getenv("PMESH_TRINO_OPTS"))));
    command.addAll(List.of("-cp", home.resolve("lib") + "/*", "dev.pmesh.trino.server.Main"));
    return new Launch(name(node), command, dir(folder).resolve(name(node)));
  }
}
