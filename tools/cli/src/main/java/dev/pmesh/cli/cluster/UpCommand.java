package dev.pmesh.cli.cluster;

import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.policy.PolicyFile;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Detached;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.StoreAccess;
import dev.pmesh.cluster.Topology;
import dev.pmesh.console.LoginLinks;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.Founders;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CommitRequest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh up}. */
@Command(
    name = "up",
    description = "Start this machine's control nodes, brokers and databases in the background.")
public final class UpCommand implements Subcommand {
  @Mixin private FolderOption cluster;
  @Mixin private Output output;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "Machines and counts (default: 3 control nodes, 3 brokers and a database).")
  private @Nullable Path topologyFile;

  @Option(
      names = "--host",
      paramLabel = "N",
      description = "This machine's place in the topology's hosts, from 0.")
  private int host;

  @Option(
      names = "--authority",
      paramLabel = "DIR",
      description = "The certificate authority that the machines share (default: a new one).")
  private @Nullable Path authority;

  @Option(
      names = "--policy",
      paramLabel = "FILE",
      description = "Apply this policy, and set broker ACLs and database roles from it.")
  private @Nullable Path policyFile;

  @Override
  public Integer call() throws IOException, SQLException {
    ClusterFolder folder = cluster.folder();
    if (!Detached.running(folder).isEmpty()) {
      throw new IllegalStateException(folder.dir() + " is up already: run 'pmesh down' first");
    }
    String policy = null;
    if (policyFile != null) {
      PolicyFile file = PolicyFile.read(policyFile);
      // A mistake in the file should not cost the wait for a cluster.
      file.after(Policy.EMPTY);
      policy = file.text();
    }
    boolean fresh = !folder.hasTopology();
    Topology topology = topology(folder);
    if (authority != null) {
      folder.copyAuthority(authority);
    }
    try (Cluster nodes = new Cluster(topology, host, folder)) {
      // A session of their own keeps the nodes from ending with this terminal.
      nodes.decorate((place, launch) -> launch.through(List.of("setsid")));
      nodes.requireFreePorts();
      nodes.recordProcesses();
      output.note("Starting " + nodes.places().size() + " nodes in " + folder.dir());
      nodes.start();
      if (nodes.rootsAreLost()) {
        // They can be told to found only while they run.
        nodes.detach();
        output.note("The nodes run, but the roots wait. " + Founders.ADVICE);
        return FAILED;
      }
      nodes.awaitReady(output::note);
      if (!fresh && topology.shape().hosts().size() == 1) {
        migrate(folder);
      }
      if (policy != null) {
        try {
          apply(policy, topology, folder);
        } catch (StatusRuntimeException rejected) {
          // Such as suspended roots, which can only be resumed while they run.
          if (!fresh && rejected.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
            nodes.detach();
            output.note("The cluster is up, without that policy.");
          }
          throw rejected;
        }
      } else if (fresh && topology.shape().hosts().size() == 1) {
        StoreAccess.follow(Policy.EMPTY, folder);
        output.note("Services get leases after the first 'pmesh policy apply FILE'.");
      }
      nodes.detach();
    }
    print(topology);
    return OK;
  }

  /** A folder that was up before keeps its ports, which its nodes' data names. */
  private Topology topology(ClusterFolder folder) {
    if (topologyFile == null) {
      return folder.hasTopology() ? folder.topology() : Topology.of(Shape.local(3, 1, 1, 1, false));
    }
    Shape shape = Shape.read(topologyFile);
    return folder.hasTopology() && folder.topology().shape().agreesWith(topologyFile)
        ? folder.topology()
        : Topology.of(shape);
  }

  /** A database that is out of order can only be mended while the cluster runs. */
  private void migrate(ClusterFolder folder) {
    try {
      if (StoreAccess.migrate(folder) > 0) {
        output.note(
            "Migrated the databases, which may now turn away the guards of earlier releases.");
      }
    } catch (SQLException e) {
      output.note("warning: " + e.getMessage());
      output.note("Once that is mended, run 'pmesh sql enrol'.");
    }
  }

  private void apply(String text, Topology topology, ClusterFolder folder) throws SQLException {
    try (AdminClient admin =
        new AdminClient(folder.credentials(Role.ADMIN), topology.controlAddresses())) {
      var request = CommitRequest.newBuilder();
      request.getChangeBuilder().setYaml(text);
      long version = admin.apply(request.build(), progress -> {}).getVersion();
      output.note("Policy version " + version + " is in force");
      StoreAccess.follow(admin.policy(), folder);
    }
  }

  private void print(Topology topology) {
    Shape shape = topology.shape();
    Map<String, List<String>> addresses = new LinkedHashMap<>();
    addresses.put("control", List.of(String.join(",", topology.controlAddresses())));
    addresses.put(
        "kafka",
        IntStream.range(0, shape.queues()).mapToObj(q -> topology.queue(q).bootstrap()).toList());
    addresses.put(
        "postgres",
        IntStream.range(0, shape.shards())
            .mapToObj(shard -> String.join(",", cluster.folder().shard(shard)))
            .toList());
    addresses.put(
        "console", topology.webAddresses().stream().limit(1).map(LoginLinks::url).toList());
    List<String> lines = new ArrayList<>();
    addresses.forEach(
        (kind, groups) -> groups.forEach(group -> lines.add("%-9s %s".formatted(kind, group))));
    output.result(addresses, String.join("\n", lines));
    output.note("'pmesh console' prints a link that signs a browser in to the console.");
  }
}
