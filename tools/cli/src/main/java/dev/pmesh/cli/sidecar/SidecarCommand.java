package dev.pmesh.cli.sidecar;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Joiner;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.cluster.RunCommand;
import dev.pmesh.cli.sql.Databases;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.sidecar.program.Owner;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh sidecar}. */
@Command(
    name = "sidecar",
    description = {
      "Run a sidecar for a program with no enforcer, until it is stopped.",
      "It prints the variables that the program needs. To start both, use 'pmesh run --sidecar'."
    },
    footer = "%nFor example: pmesh sidecar model --uid 1000 --serve-http 0.0.0.0:8443=8000")
public final class SidecarCommand implements Subcommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "SERVICE",
      description = "As the policy spells it, unless --credentials is given.")
  private @Nullable String service;

  @Option(
      names = "--pid",
      paramLabel = "N",
      description = "Serve only this process and its descendants.")
  private @Nullable Long pid;

  @Option(
      names = "--uid",
      paramLabel = "N",
      description =
          "Serve only this user, who must run nothing else. For a pod, whose containers do not see each other's processes.")
  private @Nullable Integer uid;

  @Option(
      names = "--port",
      paramLabel = "N",
      defaultValue = "7600",
      description =
          "The proxy's port on 127.0.0.1. Kafka has the next, and the databases those after it; 0 takes free ones (default: ${DEFAULT-VALUE}).")
  private int port;

  @Option(
      names = "--kafka",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:PMESH_KAFKA}",
      description = "The brokers (default: the cluster's).")
  private @Nullable String brokers;

  @Option(
      names = "--database",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:PMESH_POSTGRES}",
      description =
          "A database's servers, or its JDBC URL. Repeat it for each shard (default: the cluster's).")
  private @Nullable List<String> databases;

  @Mixin private SidecarOptions options;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Owner owner = owner();
    Closer parts = Closer.create();
    RunCommand.atExit(parts);
    Map<String, String> environment = options.start(mesh(), owner, port, parts);
    output.result(environment, Joiner.on('\n').withKeyValueSeparator('=').join(environment));
    Thread.currentThread().join();
    return OK;
  }

  private Owner owner() {
    Preconditions.checkArgument(
        (pid == null) != (uid == null), "say whose sidecar it is, with either --pid or --uid");
    return pid == null
        ? Owner.user(requireNonNull(uid))
        : Owner.process(
            ProcessHandle.of(pid)
                .orElseThrow(() -> new IllegalArgumentException("there is no process " + pid)));
  }

  private SidecarOptions.Mesh mesh() {
    Preconditions.checkArgument(
        service != null || !control.local(), "give a SERVICE, or --credentials");
    Credentials own =
        control.credentials(new Identity(Role.SERVICE, requireNonNullElse(service, "sidecar")));
    Preconditions.checkArgument(
        service == null || service.equals(own.identity().name()),
        "the credentials are those of %s, not of %s",
        own.identity().name(),
        service);
    SidecarOptions.Mesh usual =
        control.local()
            ? SidecarOptions.Mesh.of(control.cluster(), own)
            : new SidecarOptions.Mesh(own, control.addresses(), null, List.of());
    return new SidecarOptions.Mesh(
        own,
        usual.control(),
        brokers == null ? usual.brokers() : brokers,
        databases == null
            ? usual.databases()
            : databases.stream()
                .map(
                    each ->
                        Databases.isUrl(each)
                            ? Databases.at(each)
                            : Postgres.dataSource(Splitter.on(',').splitToList(each), own))
                .toList());
  }
}
