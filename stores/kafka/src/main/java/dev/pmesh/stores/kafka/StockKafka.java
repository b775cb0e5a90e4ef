package dev.pmesh.stores.kafka;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kafka.Kafka;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.metadata.storage.Formatter;

/**
 * Unmodified Kafka, of one broker at first, with SASL on loopback, for tests. Its users are {@code
 * admin}, a super user, and {@code app} and {@code crm}, which begin with no rights.
 */
public final class StockKafka implements AutoCloseable {
  private static final List<String> USERS = List.of("admin", "app", "crm");
  private static final String SETTINGS =
      """
      node.id=0
      process.roles=broker,controller
      listeners=SASL_PLAINTEXT://127.0.0.1:%1$d,SASL_SSL://127.0.0.1:%2$d,CONTROLLER://127.0.0.1:%3$d
      listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
      controller.listener.names=CONTROLLER
      controller.quorum.voters=0@127.0.0.1:%3$d
      inter.broker.listener.name=SASL_PLAINTEXT
      sasl.mechanism.inter.broker.protocol=PLAIN
      sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-512
      ssl.keystore.type=PEM
      ssl.keystore.location=%4$s/keystore.pem
      log.dirs=%4$s/logs
      authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
      super.users=User:admin;User:ANONYMOUS
      offsets.topic.replication.factor=1
      offsets.topic.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      transaction.state.log.num.partitions=1
      group.initial.rebalance.delay.ms=0
      log.cleaner.dedupe.buffer.size=8388608
      """;

  private final int plainPort = Ports.free();
  private final int tlsPort = Ports.free();
  private final Path authority;
  private final Path dir;
  private final String cluster = Uuid.randomUuid().toString();
  private final List<Child> added = new ArrayList<>();
  private final Child process;

  /**
   * Returns once it listens.
   *
   * @param tls any that are valid for 127.0.0.1
   * @param more further settings, each as NAME=VALUE
   */
  public StockKafka(Path dir, Credentials tls, String... more) throws IOException {
    this.authority = tls.caFile();
    this.dir = dir;
    Files.createDirectories(dir);
    Files.writeString(
        dir.resolve("keystore.pem"),
        Files.readString(tls.keyFile()) + Files.readString(tls.certFile()));
    Files.writeString(
        dir.resolve("server.properties"),
        SETTINGS.formatted(plainPort, tlsPort, Ports.free(), dir) + String.join("\n", more));
    StringBuilder module = new StringBuilder(module("PLAIN", "admin"));
    USERS.forEach(user -> module.append(" user_%1$s=\"%1$s-secret\"".formatted(user)));
    module.append("; ").append(module("SCRAM-SHA-512", "admin"));
    Files.writeString(dir.resolve("jaas.conf"), "KafkaServer { " + module + "; };");
    this.process = start(dir, 0, tlsPort);
  }

  /** Starts one more, which is no controller, and returns once it listens. */
  public Child addBroker() throws IOException {
    int id = added.size() + 1;
    int port = Ports.free();
    Path folder = Files.createDirectory(dir.resolve("broker-" + id));
    String own =
        """

        node.id=%d
        process.roles=broker
        listeners=SASL_PLAINTEXT://127.0.0.1:%d,SASL_SSL://127.0.0.1:%d
        log.dirs=%s/logs
        """
            .formatted(id, Ports.free(), port, folder);
    Files.writeString(
        folder.resolve("server.properties"),
        Files.readString(dir.resolve("server.properties")) + own);
    Child broker = start(folder, id, port);
    added.add(broker);
    return broker;
  }

  private Child start(Path folder, int id, int port) {
    List<String> options = List.of("-Djava.security.auth.login.config=" + dir.resolve("jaas.conf"));
    List<String> logins =
        USERS.stream().map("SCRAM-SHA-512=[name=%1$s,password=%1$s-secret]"::formatted).toList();
    Launch launch = launch("stock-kafka", folder, id, cluster, 384, options);
    for (String login : logins) {
      launch = launch.with(login);
    }
    Child broker = Child.start(launch);
    broker.await("listening", Duration.ofMinutes(2), () -> Ports.listening("127.0.0.1", port));
    return broker;
  }

  /**
   * Runs Kafka's own program on a folder's {@code server.properties}, and formats its logs once.
   */
  public static Launch launch(
      String name, Path folder, int id, String cluster, int heapMb, List<String> options) {
    List<String> args = List.of(folder.toString(), Integer.toString(id), cluster);
    return Jvm.launch(name, folder, heapMb, options, Main.class.getName(), args);
  }

  private static String module(String mechanism, String user) {
    Class<?> type = mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
    return "%1$s required username=\"%2$s\" password=\"%2$s-secret\""
        .formatted(type.getName(), user);
  }

  /** A stock client's settings. */
  public Map<String, String> login(String protocol, String mechanism, String user) {
    boolean tls = protocol.equals("SASL_SSL");
    Map<String, String> settings = new HashMap<>();
    settings.put("bootstrap.servers", "127.0.0.1:" + (tls ? tlsPort : plainPort));
    settings.put("security.protocol", protocol);
    settings.put("sasl.mechanism", mechanism);
    settings.put("sasl.jaas.config", module(mechanism, user) + ";");
    if (tls) {
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", authority.toString());
    }
    return settings;
  }

  @Override
  public void close() {
    added.forEach(Child::kill);
    process.kill();
  }

  static final class Main {
    private Main() {}

    public static void main(String[] args) throws Exception {
      String logs = Path.of(args[0], "logs").toString();
      new Formatter()
          .setNodeId(Integer.parseInt(args[1]))
          .setClusterId(args[2])
          .setControllerListenerName("CONTROLLER")
          .setMetadataLogDirectory(logs)
          .addDirectory(logs)
          .setIgnoreFormatted(true)
          .setScramArguments(List.of(args).subList(3, args.length))
          .run();
      Kafka.main(new String[] {Path.of(args[0], "server.properties").toString()});
    }
  }
}
