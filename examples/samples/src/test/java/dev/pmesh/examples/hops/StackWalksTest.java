package dev.pmesh.examples.hops;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.StringValue;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.examples.grpc.ProfileLookup;
import dev.pmesh.examples.http.ProfilePage;
import dev.pmesh.examples.jdbc.Profiles;
import dev.pmesh.examples.jdbc.ProfilesTest;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.kafka.GuardedConsumer;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.WebServer;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.testkit.walks.Walks;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Server;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A look at the stack costs several times a whole hop, so a warm request makes none. */
@Timeout(180)
class StackWalksTest {
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        profiles: {kind: service, carrier: true}
        ranker: {kind: service, purposes: [matchmaking]}
        bios: {kind: table, carrier: true}
        edits: {kind: topic, carrier: true}
      sources:
        browse: []
        edit-faith: [religion]
      """;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path dir;
  private final TestMesh mesh = TestMesh.start(POLICY);
  private final Enforcer profiles = mesh.enforcer("profiles");
  private final Enforcer ranker = mesh.enforcer("ranker");

  @AfterEach
  void stop() {
    mesh.close();
  }

  private void request(String route, Step step) throws Exception {
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
        Scope request = ranker.enter(route)) {
      step.run();
    }
  }

  private void assertNoWalks(Step step) {
    try (Exits client = Exits.guard(ranker.gate());
        Exits server = Exits.guard(profiles.gate())) {
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () -> {
                Walks.forget();
                for (int i = 0; i < 20; i++) {
                  request("browse", step);
                  request("edit-faith", step);
                }
                assertThat(Walks.places()).isEmpty();
              });
    } finally {
      Exits.forgetClosed();
    }
  }

  @Test
  void aWalkIsSeen() {
    assertThat(StackWalker.getInstance().<Long>walk(Stream::count)).isPositive();
    assertThat(Walks.places()).anyMatch(place -> place.contains("aWalkIsSeen"));
  }

  @Test
  void poolsFuturesAndQueues() throws Exception {
    ExecutorService pool = Executors.newFixedThreadPool(2);
    ScheduledExecutorService timer = Executors.newScheduledThreadPool(1);
    CompletableFuture<String> shared = new CompletableFuture<>();
    request("edit-faith", () -> shared.complete("quaker"));
    assertNoWalks(
        () -> {
          assertThat(shared.isDone()).isTrue();
          BlockingQueue<String> queue = new LinkedBlockingQueue<>();
          queue.put(shared.get());
          assertThat(pool.submit(() -> queue.take()).get()).isEqualTo("quaker");
          pool.execute(() -> queue.add("chess"));
          assertThat(queue.take()).isEqualTo("chess");
          timer.schedule(() -> {}, 1, MILLISECONDS).get();
          CompletableFuture.supplyAsync(() -> 1, pool).thenApplyAsync(one -> one, pool).join();
        });
    pool.shutdown();
    timer.shutdown();
  }

  @Test
  void readsOfACache() throws Exception {
    Cache<String, String> cache = Caffeine.newBuilder().build();
    request("edit-faith", () -> cache.put("faith", "quaker"));
    request("browse", () -> cache.put("game", "chess"));
    List<Step> reads =
        List.of(
            () -> assertThat(cache.getIfPresent("faith")).isEqualTo("quaker"),
            () -> assertThat(cache.get("faith", key -> "none")).isEqualTo("quaker"),
            () -> assertThat(cache.getAllPresent(List.of("faith"))).hasSize(1),
            () -> cache.asMap().forEach((key, value) -> {}));
    for (Step read : reads) {
      assertNoWalks(
          () -> {
            var before = Zone.current().label();
            assertThat(cache.getIfPresent("game")).isEqualTo("chess");
            assertThat(Zone.current().label()).isEqualTo(before);
            read.run();
            assertThat(Zone.current().label().covers(mesh.label("religion"))).isTrue();
          });
    }
  }

  @Test
  void grpc() throws Exception {
    Server server =
        ProfileLookup.serve(profiles, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    ManagedChannel channel =
        MeshGrpc.channel(ranker, "profiles", List.of("127.0.0.1:" + server.getPort()));
    var text = ProtoUtils.marshaller(StringValue.getDefaultInstance());
    var faith =
        MethodDescriptor.newBuilder(text, text)
            .setType(MethodType.UNARY)
            .setFullMethodName("Profiles/Faith")
            .build();
    StringValue ann = StringValue.of("ann");
    try {
      assertNoWalks(
          () -> {
            ClientCalls.futureUnaryCall(channel.newCall(faith, CallOptions.DEFAULT), ann).get();
            ClientCalls.blockingUnaryCall(channel, faith, CallOptions.DEFAULT, ann);
          });
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  @Test
  void http() throws Exception {
    try (WebServer server =
        new WebServer(
            dir,
            profiles.credentials(),
            new MeshFilter(profiles)::register,
            (request, response) -> ProfilePage.show(profiles, response))) {
      HttpClient client =
          MeshHttpClient.newBuilder(ranker).service("profiles", server.uri("/")).build();
      HttpRequest post =
          HttpRequest.newBuilder(server.uri("/")).POST(BodyPublishers.ofString("ann")).build();
      assertNoWalks(
          () -> {
            client.sendAsync(post, BodyHandlers.ofString()).get();
            client.send(post, BodyHandlers.ofString());
          });
    }
  }

  @Test
  void jdbc() throws Exception {
    ProfilesTest.withTheTable(
        mesh,
        dir,
        servers -> {
          try (Profiles table = new Profiles(ranker, servers)) {
            assertNoWalks(
                () -> {
                  table.saveBio(1, "a quaker");
                  assertThat(table.bio(1)).contains("a quaker");
                });
          }
        });
  }

  @Test
  void kafka() throws Exception {
    try (LocalKafka broker = LocalKafka.start(dir, 1, mesh::credentials);
        Brokers brokers =
            Brokers.connect(mesh.credentials(Role.OPERATOR, "test"), broker.bootstrap())) {
      brokers.awaitReady(1, PATIENCE);
      brokers.createTopics(Map.of("edits", 1));
      brokers.applyAcls(mesh.policy());
      GuardedKafka kafka = new GuardedKafka(ranker, broker.bootstrap());
      Semaphore handled = new Semaphore(0);
      try (Producer<String, String> producer =
              kafka.producer(new StringSerializer(), new StringSerializer());
          GuardedConsumer consumer =
              kafka
                  .consumer("ranker", new StringDeserializer(), new StringDeserializer())
                  .topics("edits")
                  .startBatches(1, Duration.ofMillis(1), batch -> handled.release())) {
        assertNoWalks(
            () -> {
              producer.send(new ProducerRecord<>("edits", "ann", "quaker")).get();
              handled.acquire();
            });
      }
    }
  }
}
