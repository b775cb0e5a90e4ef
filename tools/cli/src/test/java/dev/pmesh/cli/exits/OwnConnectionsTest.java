package dev.pmesh.cli.exits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.grpc.Fleet;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.testkit.TestMesh;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.ds.PGSimpleDataSource;

/** An adapter connects with no entry in the policy. A stock client to the same address does not. */
@Timeout(60)
class OwnConnectionsTest {
  private static final String CURE = "no adapter guards this connection";

  private final TestMesh mesh =
      TestMesh.start(
          """
          purposes: [ads]
          categories: {}
          destinations:
            app: {kind: service, carrier: true}
            site: {kind: sink, purposes: [ads]}
          sources:
            home: []
          """);
  private final Enforcer enforcer = mesh.enforcer("app");
  private final AtomicInteger arrivals = new AtomicInteger();
  private ServerSocket server;
  private String address;
  private Exits exits;

  @BeforeEach
  void listen() throws IOException {
    server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    address = "127.0.0.1:" + server.getLocalPort();
    new Thread(this::hangUpOnAll).start();
    exits = Exits.guard(enforcer.gate());
  }

  private void hangUpOnAll() {
    while (!server.isClosed()) {
      try (Socket caller = server.accept()) {
        arrivals.incrementAndGet();
      } catch (IOException closed) {
        // The test is over.
      }
    }
  }

  @AfterEach
  void stop() throws IOException {
    exits.close();
    server.close();
    mesh.close();
  }

  private void awaitFirstArrivalAfter(Runnable adapter) {
    assertThat(arrivals).hasValue(0);
    adapter.run();
    await().until(() -> arrivals.get() > 0);
  }

  @Test
  void http() {
    URI site = URI.create("http://" + address);
    HttpClient adapter = MeshHttpClient.newBuilder(enforcer).outside("site", site).build();
    HttpRequest request = HttpRequest.newBuilder(site).build();
    HttpResponse.BodyHandler<Void> none = HttpResponse.BodyHandlers.discarding();
    try (Scope scope = enforcer.enter("home")) {
      assertThatThrownBy(() -> HttpClient.newHttpClient().send(request, none))
          .hasMessageContaining(CURE);
      awaitFirstArrivalAfter(
          () ->
              assertThatThrownBy(() -> adapter.send(request, none))
                  .isInstanceOf(IOException.class));
    }
  }

  @Test
  void grpc() {
    ManagedChannel stock =
        Fleet.channelBuilder(enforcer.credentials(), "site", List.of(address)).build();
    ManagedChannel adapter = MeshGrpc.channel(enforcer, "site", List.of(address));
    try {
      await().until(() -> stock.getState(true) == ConnectivityState.TRANSIENT_FAILURE);
      awaitFirstArrivalAfter(() -> adapter.getState(true));
    } finally {
      stock.shutdownNow();
      adapter.shutdownNow();
    }
  }

  @Test
  void kafka() {
    try (Admin stock =
        Admin.create(
            Map.of(
                "bootstrap.servers", address,
                "request.timeout.ms", 500,
                "default.api.timeout.ms", 500))) {
      assertThatThrownBy(() -> stock.listTopics().names().get())
          .isInstanceOf(ExecutionException.class);
    }
    assertThat(arrivals).hasValue(0);
    try (Admin own = Admin.create(KafkaSettings.client(enforcer.credentials(), address))) {
      await().until(() -> arrivals.get() > 0);
    }
  }

  @Test
  void jdbc() {
    PGSimpleDataSource stock = new PGSimpleDataSource();
    stock.setUrl("jdbc:postgresql://" + address + "/pmesh");
    // As a pool does, which makes the driver connect on a thread of its own.
    stock.setLoginTimeout(30);
    assertThat(FlowException.behind(catchThrowable(stock::getConnection)))
        .hasMessageContaining(CURE);
    awaitFirstArrivalAfter(
        () ->
            assertThatThrownBy(() -> new GuardedDataSource(enforcer, stock).getConnection())
                .isInstanceOf(SQLException.class));
  }
}
