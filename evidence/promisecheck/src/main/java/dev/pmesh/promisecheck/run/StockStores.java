package dev.pmesh.promisecheck.run;

import static java.util.stream.Collectors.joining;

import dev.pmesh.cluster.Place;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.kafka.BrokerAddress;
import dev.pmesh.stores.kafka.StockKafka;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Unmodified Kafka and PostgreSQL, with their own defaults but for what docs/stores.md asks. */
final class StockStores {
  private static final String CLUSTER = "cHJvbWlzZS1jaGVjay0wMQ";
  private static final String BROKER =
      """
      node.id=%1$d
      process.roles=broker,controller
      listeners=CLIENT://%2$s,CONTROLLER://%3$s
      listener.security.protocol.map=CLIENT:SSL,CONTROLLER:SSL
      inter.broker.listener.name=CLIENT
      controller.listener.names=CONTROLLER
      controller.quorum.voters=%4$s
      log.dirs=%5$s/logs
      ssl.keystore.type=PEM
      ssl.keystore.location=%5$s/keystore.pem
      ssl.truststore.type=PEM
      ssl.truststore.location=%6$s
      ssl.client.auth=required
      authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
      super.users=User:store;User:operator
      ssl.principal.mapping.rules=RULE:^CN=[^,]+,OU=store$/store/,\
      RULE:^CN=[^,]+,OU=operator$/operator/,\
      RULE:^CN=[.]kafka,OU=service$/service/,\
      RULE:^CN=([^,]+),OU=(service|plain)$/plain:$1/,DEFAULT
      default.replication.factor=3
      min.insync.replicas=2
      log.flush.interval.messages=1
      """;

  /** Takes back our servers' tuning. Their TLS, logging and kept WAL stay. */
  private static final Map<String, String> POSTGRES_DEFAULTS =
      Map.of(
          "tcp_keepalives_idle", "0",
          "tcp_keepalives_interval", "0",
          "tcp_keepalives_count", "0",
          "max_locks_per_transaction", "64",
          "shared_buffers", "128MB",
          "max_wal_size", "1GB",
          "wal_retrieve_retry_interval", "5s",
          "recovery_init_sync_method", "fsync",
          "jit", "on");

  private StockStores() {}

  static Launch broker(Machine machine, Place place) {
    List<BrokerAddress> all = machine.layout.topology.queue(0).brokers();
    int id = machine.layout.brokers().indexOf(place.name());
    Credentials store =
        machine.folder.credentials(new Identity(Role.STORE, place.name()), place.host());
    Path dir = machine.folder.nodeDir(place);
    String voters =
        IntStream.range(0, all.size())
            .mapToObj(i -> i + "@" + all.get(i).controller())
            .collect(joining(","));
    try {
      Files.createDirectories(dir);
      Files.writeString(
          dir.resolve("keystore.pem"),
          Files.readString(store.keyFile()) + Files.readString(store.certFile()));
      Files.writeString(
          dir.resolve("server.properties"),
          BROKER.formatted(
              id, all.get(id).client(), all.get(id).controller(), voters, dir, store.caFile()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return StockKafka.launch(place.name(), dir, id, CLUSTER, 1024, List.of());
  }

  static void untune(PostgresNode server) {
    POSTGRES_DEFAULTS.forEach(server::set);
  }
}
