package dev.pmesh.cli;

import dev.pmesh.cli.cluster.FolderOption;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Detached;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin that says where the control plane is, and as whom a command speaks to it. */
public final class ControlOptions {
  @Mixin private FolderOption cluster;

  @Option(
      names = "--control",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "${env:PMESH_CONTROL}",
      description = "Control nodes to ask, in place of that cluster's.")
  private @Nullable List<String> control;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      defaultValue = "${env:PMESH_CREDENTIALS}",
      description = "A folder with ca.pem, cert.pem and key.pem, in place of that cluster's.")
  private @Nullable Path credentials;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to keep trying the control plane.")
  private @Nullable Integer timeoutSeconds;

  /** A client of the control plane that keeps trying for the time given, or else for the usual. */
  public AdminClient client(Credentials as, Duration usual) {
    return timeoutSeconds == null
        ? new AdminClient(as, addresses(), usual, AdminClient.FOR_FENCES)
        : new AdminClient(as, addresses(), Duration.ofSeconds(timeoutSeconds));
  }

  /** A client of the control plane. */
  public AdminClient client(Credentials as) {
    return client(as, Duration.ofMinutes(1));
  }

  public ClusterFolder cluster() {
    return cluster.folder();
  }

  public List<String> addresses() {
    if (control == null && Detached.down(cluster())) {
      throw Status.UNAVAILABLE
          .withDescription("the cluster in " + cluster().dir() + " is down: run 'pmesh up'")
          .asRuntimeException();
    }
    return control != null ? control : cluster().controlAddresses();
  }

  /** Whether the command speaks to a cluster that {@code pmesh up} runs, with its authority. */
  public boolean local() {
    return control == null && credentials == null && Detached.up(cluster());
  }

  /** Whether the control nodes are those of a cluster that {@code pmesh up} runs here. */
  public boolean reachesLocal() {
    // With other credentials, another cluster may have answered at the ports of a stopped one.
    return (credentials == null ? Detached.up(cluster()) : !Detached.running(cluster()).isEmpty())
        && !Collections.disjoint(addresses(), cluster().controlAddresses());
  }

  /** Whether there is a control plane to ask, for a command that can do without. */
  public boolean isKnown() {
    return control != null
        ? credentials != null || cluster().hasTopology()
        : cluster().hasTopology() && !Detached.down(cluster()) && !addresses().isEmpty();
  }

  /** A client of the control plane, in the role that the command needs. */
  public AdminClient client(Role role) {
    return client(credentials(role));
  }

  /** The policy in force. */
  public Policy policy() {
    try (AdminClient admin = client(Role.ADMIN)) {
      return admin.policy();
    }
  }

  /** The credentials given, or else the local cluster's own for the role that the command needs. */
  public Credentials credentials(Role role) {
    return credentials(new Identity(role, role.unit()));
  }

  /** The credentials given, or else the local cluster's own for an identity. */
  public Credentials credentials(Identity identity) {
    return credentials != null ? Credentials.load(credentials) : cluster().credentials(identity);
  }
}
