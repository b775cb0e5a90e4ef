package dev.pmesh.cli.cluster;

import com.google.common.base.Preconditions;
import com.google.common.io.Closer;
import dev.pmesh.agent.AgentJar;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.sidecar.SidecarOptions;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Topology;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.stores.ProcessTrees;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh run}. */
@Command(
    name = "run",
    description = {
      "Run a program as a service of the local cluster, and exit with its code.",
      "It gets PMESH_CREDENTIALS and PMESH_CONTROL, and the addresses of the first Kafka cluster"
          + " and database in PMESH_KAFKA and PMESH_POSTGRES. A java command also gets the"
          + " enforcer's agent.",
      "With --sidecar it needs no enforcer, and gets DATABASE_URL, KAFKA_BOOTSTRAP_SERVERS and HTTP_PROXY in their place."
    },
    footer = "%nFor example: pmesh run ranker -- java -jar ranker.jar")
public final class RunCommand implements Subcommand {
  private static final Duration GRACE = Duration.ofSeconds(30);

  @Parameters(index = "0", paramLabel = "SERVICE", description = "As the policy spells it.")
  private String service;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "COMMAND",
      description = "The program and its arguments, after --.")
  private List<String> command;

  @Option(names = "--sidecar", description = "Put a sidecar between the program and the mesh.")
  private boolean sidecar;

  @Option(names = "--trial", description = "Only observe: block nothing, and report what would be.")
  private boolean trial;

  @Mixin private SidecarOptions sidecarOptions;
  @Mixin private FolderOption cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sidecar) {
      Preconditions.checkArgument(!trial, "a sidecar always enforces, so it takes no --trial");
      return runBehindSidecar(cluster.folder());
    }
    Preconditions.checkArgument(
        !sidecarOptions.areGiven(), "the --serve and --call options need --sidecar");
    ProcessBuilder builder = new ProcessBuilder(withAgent(command)).inheritIO();
    describe(cluster.folder(), builder.environment());
    return run(builder);
  }

  private int runBehindSidecar(ClusterFolder folder) throws IOException, InterruptedException {
    var mesh =
        SidecarOptions.Mesh.of(folder, folder.credentials(new Identity(Role.SERVICE, service)));
    // Closed in reverse, so a program that is being stopped can still finish its work.
    Closer parts = Closer.create();
    atExit(parts);
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder
        .environment()
        .putAll(sidecarOptions.start(mesh, Owner.process(ProcessHandle.current()), 0, parts));
    Process program = builder.start();
    parts.register(() -> stop(program));
    return program.waitFor();
  }

  /** Closes something when this process ends. */
  public static void atExit(Closeable parts) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    parts.close();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }));
  }

  /** Gives a program's exit code, and stops it if this one is stopped. */
  public static int run(ProcessBuilder builder) throws IOException, InterruptedException {
    Process program = builder.start();
    atExit(() -> stop(program));
    return program.waitFor();
  }

  /** An enforcer in any other program attaches the agent itself, which takes longer. */
  private static List<String> withAgent(List<String> command) {
    List<String> complete = new ArrayList<>(command);
    if (Path.of(command.get(0)).endsWith("java")) {
      complete.add(1, AgentJar.option());
    }
    return complete;
  }

  private static void stop(Process program) {
    if (program.isAlive()) {
      ProcessTrees.stop(program.toHandle(), GRACE);
    }
  }

  private void describe(ClusterFolder folder, Map<String, String> environment) {
    Topology topology = folder.topology();
    Identity identity = new Identity(trial ? Role.TRIAL : Role.SERVICE, service);
    environment.put("PMESH_CREDENTIALS", folder.credentials(identity).dir().toString());
    environment.put("PMESH_CONTROL", String.join(",", topology.controlAddresses()));
    if (topology.shape().queues() > 0) {
      environment.put("PMESH_KAFKA", topology.queue(0).bootstrap());
    }
    if (topology.shape().shards() > 0) {
      environment.put("PMESH_POSTGRES", String.join(",", folder.shard(0)));
    }
  }
}
