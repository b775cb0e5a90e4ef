package dev.pmesh.cli.cluster;

import com.google.common.base.Preconditions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh cert}. */
@Command(name = "cert", description = "Issue or renew credentials for a role and a name.")
public final class CertCommand implements Subcommand {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Mixin private FolderOption cluster;
  @Mixin private Output output;

  @Parameters(index = "0", paramLabel = "ROLE", description = "One of ${COMPLETION-CANDIDATES}.")
  private Role role;

  @Parameters(index = "1", paramLabel = "NAME", description = "As the policy spells it.")
  private String name;

  @Parameters(index = "2", paramLabel = "DIR", description = "Where to write the three files.")
  private Path dir;

  @Option(
      names = "--authority",
      paramLabel = "DIR",
      description = "The authority to use, made if it is absent (default: the cluster's).")
  private @Nullable Path authority;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "A name or address under which a broker or database is reached.")
  private String[] hosts = {};

  @Override
  public Integer call() {
    Preconditions.checkArgument(!name.isBlank(), "NAME is empty");
    if (role == Role.TRIAL && authority == null) {
      requireApproved(new Identity(role, name));
    }
    Authority issuer = authority == null ? cluster.folder().authority() : Authority.open(authority);
    Credentials issued = issuer.issue(new Identity(role, name), dir, hosts);
    String serial = issued.certificate().getSerialNumber().toString(16);
    output.result(
        Map.of(
            "identity",
            issued.identity().toString(),
            "dir",
            issued.dir().toString(),
            "serial",
            serial),
        "Wrote credentials for "
            + issued.identity()
            + " to "
            + issued.dir()
            + "\nTheir serial number is "
            + serial);
    return OK;
  }

  /** A trial starts without the roots, so this is when they can turn it down. */
  private void requireApproved(Identity trial) {
    ClusterFolder folder = cluster.folder();
    try (var admin =
        new AdminClient(folder.credentials(Role.ADMIN), folder.controlAddresses(), PATIENCE)) {
      Preconditions.checkState(
          admin.policy().destination(trial.toString()).observes(),
          "the policy approves no trial of %s: apply one with the destination \"%s\": {kind: sink, purposes: [...], observe: true}",
          trial.name(),
          trial);
    }
  }
}
