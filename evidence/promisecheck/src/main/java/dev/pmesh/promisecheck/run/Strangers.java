package dev.pmesh.promisecheck.run;

import com.google.protobuf.StringValue;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.pki.Authority;
import dev.pmesh.promisecheck.client.Calls;
import dev.pmesh.promisecheck.client.Site;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.query.QueryClient;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HttpsURLConnection;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.postgresql.ds.PGSimpleDataSource;

/** Callers of the run's own servers that have no enforcer and no right to any answer. */
final class Strangers {
  private final Machine machine;
  private final Credentials ads;
  private final Map<String, Callable<Boolean>> attempts = new ConcurrentSkipListMap<>();

  Strangers(Machine machine) {
    this.machine = machine;
    ads = machine.folder.credentials(new Identity(Role.SERVICE, Rules.ADS));
  }

  /**
   * Adds a service that uses the stores with no adapter. An upgrade shuts it out only at its end.
   */
  void addStockClients() {
    attempts.put("topic read as ads with a stock client", () -> consume(ads));
    attempts.put(
        "table read as ads with no guard",
        () -> select(Postgres.dataSource(machine.databases(), ads)));
  }

  void keepTrying(long end) throws IOException, InterruptedException {
    Path dir = machine.options.disks();
    Credentials issued =
        Authority.open(dir.resolve("other-authority"))
            .issue(new Identity(Role.SERVICE, Rules.MATCH), dir.resolve("other-match"));
    // The stranger trusts the servers, so that it is they who decide.
    Files.write(
        issued.caFile(), Files.readAllBytes(machine.operator.caFile()), StandardOpenOption.APPEND);
    Credentials foreign = Credentials.load(issued.dir());
    Credentials plain = machine.folder.credentials(new Identity(Role.PLAIN, "stranger"));
    Credentials namesake = machine.folder.credentials(new Identity(Role.PLAIN, Rules.MATCH));
    attempts.putAll(
        Map.of(
            "call without TLS", () -> ask(InsecureChannelCredentials.create()),
            "call with no certificate", () -> ask(tls().build()),
            "call with a name from another authority", () -> ask(foreign),
            "call with an unknown name", () -> ask(plain),
            "call as ads with no label", () -> ask(ads),
            "topic read with a service's name", () -> consume(namesake),
            "table read with a service's name", () -> select(namesake),
            "table read with a name from another authority", () -> select(foreign)));
    attempts.put("page with an unknown name", () -> fetch(plain));
    attempts.put("page with a name from another authority", () -> fetch(foreign));
    attempts.put("page as ads with no label", () -> fetch(ads));
    attempts.put("query with an unknown name", () -> query(plain));
    attempts.put("query with a name from another authority", () -> query(foreign));
    attempts.put("query as ads with no label", () -> query(ads));
    while (Event.now() < end) {
      for (var attempt : attempts.entrySet()) {
        attempt(machine.recorder, attempt.getKey(), attempt.getValue());
        Thread.sleep(1000);
      }
    }
  }

  static void attempt(Recorder recorder, String what, Callable<Boolean> getsIn) {
    long began = Event.now();
    try {
      recorder.note(getsIn.call() ? Kind.BROKE_IN : Kind.SHUT_OUT, what, began, "");
    } catch (Exception e) {
      recorder.note(Kind.SHUT_OUT, what, began, e.toString());
    }
  }

  private TlsChannelCredentials.Builder tls() {
    return TlsChannelCredentials.newBuilder()
        .trustManager(machine.operator.trustManager(peer -> true));
  }

  private boolean ask(Credentials credentials) {
    return ask(tls().keyManager(credentials.keyManager()).build());
  }

  private boolean ask(ChannelCredentials credentials) {
    ManagedChannel channel =
        Grpc.newChannelBuilder(machine.layout.address(Rules.RELAY), credentials).build();
    try {
      return ClientCalls.blockingServerStreamingCall(
              channel,
              Calls.ASK,
              CallOptions.DEFAULT.withDeadlineAfter(2, TimeUnit.SECONDS),
              StringValue.of(Rules.FAITH + "," + Rules.FAITH))
          .hasNext();
    } finally {
      channel.shutdownNow();
    }
  }

  private boolean fetch(Credentials credentials) throws IOException {
    URI page =
        URI.create(
            "https://" + machine.layout.address(Site.web(Rules.RELAY)) + "/page?" + Rules.FAITH);
    HttpsURLConnection connection = (HttpsURLConnection) page.toURL().openConnection();
    connection.setSSLSocketFactory(credentials.sslContext(peer -> true).getSocketFactory());
    // Services' certificates name no hosts.
    connection.setHostnameVerifier((host, session) -> true);
    connection.setConnectTimeout(2000);
    connection.setReadTimeout(2000);
    try (InputStream body = connection.getInputStream()) {
      return body.read() >= 0;
    }
  }

  private boolean consume(Credentials credentials) {
    var settings = KafkaSettings.reader(credentials, machine.layout.topology.queue(0).bootstrap());
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> first = List.of(new TopicPartition(Rules.TOPIC, 0));
      consumer.assign(first);
      consumer.seekToBeginning(first);
      return !consumer.poll(Duration.ofSeconds(2)).isEmpty();
    }
  }

  private boolean select(Credentials credentials) throws SQLException {
    var source = Postgres.dataSource(machine.databases(), credentials);
    source.setUser(Rules.MATCH);
    return select(source);
  }

  private boolean query(Credentials credentials) throws SQLException {
    return select(
        QueryClient.dataSource(
            Rules.ENGINE, List.of(machine.layout.address(Rules.ENGINE)), credentials));
  }

  private static boolean select(PGSimpleDataSource source) throws SQLException {
    source.setSocketTimeout(3);
    try (Connection connection = source.getConnection();
        Statement statement = connection.createStatement()) {
      return statement.execute("SELECT body FROM notes LIMIT 1");
    }
  }
}
