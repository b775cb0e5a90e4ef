package dev.pmesh.cli.kafka;

import static com.google.common.base.Preconditions.checkArgument;
import static org.apache.kafka.clients.CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cluster.Topology;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin that says where the Kafka clusters are, and as whom a command speaks to stores. */
public final class BrokerOptions {
  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "A Kafka cluster's brokers, in place of the local cluster's. May be repeated.")
  private @Nullable List<String> bootstrap;

  @Option(
      names = "--operator",
      paramLabel = "DIR",
      description = "An operator's credentials, in place of the local cluster's.")
  private @Nullable Path operator;

  @Option(
      names = "--command-config",
      paramLabel = "FILE",
      description =
          "Kafka's client properties, for brokers that have their own logins, such as SASL.")
  private @Nullable Path login;

  @Option(
      names = "--principal",
      paramLabel = "PRINCIPAL",
      description =
          "With --command-config: as whom guarded services log in, such as User:profiles. May be repeated. The default is that file's user.")
  private List<String> adapters = List.of();

  public boolean given() {
    return bootstrap != null || login != null;
  }

  /** Whether the brokers know clients by the mesh's certificates. */
  public boolean usesCertificates() {
    return login == null;
  }

  public Brokers connect(ControlOptions control, String cluster) {
    if (login == null) {
      checkArgument(adapters.isEmpty(), "--principal needs --command-config");
      return Brokers.connect(operator(control), cluster);
    }
    Map<String, String> settings = read(login);
    settings.put(BOOTSTRAP_SERVERS_CONFIG, cluster);
    return Brokers.connect(settings, adapters);
  }

  private static Map<String, String> read(Path file) {
    Properties settings = new Properties();
    try {
      settings.load(
          new StringReader(CharMatcher.is('\uFEFF').trimLeadingFrom(Files.readString(file))));
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + " as UTF-8 text: " + e, e);
    }
    return new HashMap<>(Maps.fromProperties(settings));
  }

  /** The bootstrap servers of each cluster. */
  public List<String> clusters(ControlOptions control) {
    if (bootstrap != null) {
      return bootstrap;
    }
    if (login != null) {
      String named = read(login).getOrDefault(BOOTSTRAP_SERVERS_CONFIG, "");
      checkArgument(!named.isBlank(), "%s has no bootstrap.servers: give --bootstrap", login);
      return List.of(named.strip());
    }
    Topology topology = control.cluster().topology();
    return IntStream.range(0, topology.shape().queues())
        .mapToObj(queue -> topology.queue(queue).bootstrap())
        .toList();
  }

  public Credentials operator(ControlOptions control) {
    return operator != null
        ? Credentials.load(operator)
        : control.cluster().credentials(Role.OPERATOR);
  }
}
