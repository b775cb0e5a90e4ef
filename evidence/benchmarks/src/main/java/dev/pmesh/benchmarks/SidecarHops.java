package dev.pmesh.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Preconditions;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.UncaughtExceptionHandlers;
import com.google.protobuf.StringValue;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.sidecar.program.Door;
import dev.pmesh.stores.Ports;
import dev.pmesh.testkit.WebServer;
import io.grpc.CallOptions;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.ServerBuilder;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * What a sidecar adds to one exchange, against the same exchange through the adapter itself, and
 * its resident memory afterwards. Each kind gets a real sidecar of its own. The script {@code
 * evidence/benchmarks/sidecar} runs it.
 */
public final class SidecarHops {
  private static final int WARM_UP = Integer.getInteger("samples", 5000);
  private static final int SAMPLES = WARM_UP;
  private static final String BODY = "x".repeat(200);
  private static final InetSocketAddress ANY_PORT = Door.loopback(0);
  private static final MethodDescriptor.Marshaller<StringValue> TEXT =
      ProtoUtils.marshaller(StringValue.getDefaultInstance());
  private static final MethodDescriptor<StringValue, StringValue> ECHO =
      MethodDescriptor.newBuilder(TEXT, TEXT)
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("Hops/Echo")
          .build();

  private final Enforcer enforcer = Enforcer.fromEnvironment();
  private final Closer clients = Closer.create();
  private final String pmesh;

  private interface Through {
    /** Gives the exchange, for a sidecar with these variables. */
    Callable<?> connect(JsonNode environment) throws Exception;
  }

  private SidecarHops(String pmesh) {
    this.pmesh = pmesh;
  }

  /** Takes the path of the pmesh command. */
  public static void main(String[] args) throws Exception {
    // The servers' threads would keep the process alive after a failure.
    Thread.currentThread().setUncaughtExceptionHandler(UncaughtExceptionHandlers.systemExit());
    // This process is the program too, whose sockets an agent would guard.
    JavaAgent.doWithout();
    SidecarHops hops = new SidecarHops(args[0]);
    try (Enforcer enforcer = hops.enforcer;
        Scope scope = enforcer.enter("entry")) {
      hops.http();
      hops.grpc();
      hops.kafka();
      hops.sql();
    }
    System.exit(0);
  }

  private void http() throws Exception {
    WebServer.Handler echo =
        (request, response) ->
            response.getOutputStream().write(request.getInputStream().readAllBytes());
    URI guarded =
        new WebServer(Path.of(""), enforcer.credentials(), new MeshFilter(enforcer)::register, echo)
            .uri("/");
    URI plain = new WebServer(Path.of(""), null, context -> {}, echo).uri("/");
    URI front = URI.create("https://127.0.0.1:" + Ports.free());
    HttpClient client =
        MeshHttpClient.newBuilder(enforcer)
            .service("java", guarded)
            .service("program", front)
            .build();
    compare(
        "HTTP in",
        post(client, guarded),
        environment -> post(client, front),
        "--serve-http=" + front.getAuthority() + "=" + plain.getPort());
    compare(
        "HTTP out",
        post(client, guarded),
        environment ->
            post(
                HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(ProxySelector.of(proxy(environment)))
                    .build(),
                URI.create("http://java/")),
        "--call-http=java=" + guarded.getAuthority());
  }

  private static Callable<?> post(HttpClient client, URI uri) {
    HttpRequest request =
        HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(BODY)).build();
    return () -> client.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  private static InetSocketAddress proxy(JsonNode environment) {
    return Door.loopback(URI.create(environment.path("HTTP_PROXY").asText()).getPort());
  }

  private void grpc() throws Exception {
    String guarded = "127.0.0.1:" + echo(MeshGrpc.server(enforcer, ANY_PORT));
    String front = "127.0.0.1:" + Ports.free();
    Supplier<Callable<?>> direct = () -> call(MeshGrpc.channel(enforcer, "java", List.of(guarded)));
    compare(
        "gRPC in",
        direct.get(),
        environment -> call(MeshGrpc.channel(enforcer, "program", List.of(front))),
        "--serve-grpc=" + front + "=" + echo(NettyServerBuilder.forAddress(ANY_PORT)));
    compare(
        "gRPC out",
        direct.get(),
        environment -> {
          var tunnel =
              HttpConnectProxiedSocketAddress.newBuilder()
                  .setProxyAddress(proxy(environment))
                  .setTargetAddress(InetSocketAddress.createUnresolved("java", 80))
                  .build();
          return call(
              NettyChannelBuilder.forTarget("java:80")
                  .proxyDetector(target -> tunnel)
                  .usePlaintext()
                  .build());
        },
        "--call-grpc=java=" + guarded);
  }

  private static int echo(ServerBuilder<?> server) throws IOException {
    ServerCalls.UnaryMethod<StringValue, StringValue> echo =
        (request, reply) -> {
          reply.onNext(request);
          reply.onCompleted();
        };
    return server
        .addService(
            ServerServiceDefinition.builder("Hops")
                .addMethod(ECHO, ServerCalls.asyncUnaryCall(echo))
                .build())
        .build()
        .start()
        .getPort();
  }

  private Callable<?> call(ManagedChannel channel) {
    clients.register(channel::shutdownNow);
    return () ->
        ClientCalls.blockingUnaryCall(channel, ECHO, CallOptions.DEFAULT, StringValue.of(BODY))
            .getValue();
  }

  private void kafka() throws Exception {
    Map<String, Object> settings =
        new HashMap<>(Map.of("enable.idempotence", false, "linger.ms", 0));
    compare(
        "Kafka send",
        send(
            new GuardedKafka(enforcer, System.getenv("PMESH_KAFKA"))
                .producer(new StringSerializer(), new StringSerializer(), settings)),
        environment -> {
          settings.put("bootstrap.servers", environment.path("KAFKA_BOOTSTRAP_SERVERS").asText());
          return send(
              new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
        });
  }

  private Callable<?> send(Producer<String, String> producer) {
    clients.register(producer);
    return () -> producer.send(new ProducerRecord<>("events", "key", BODY)).get().partition();
  }

  private void sql() throws Exception {
    DataSource database =
        Postgres.dataSource(List.of(System.getenv("PMESH_POSTGRES")), enforcer.credentials());
    compare(
        "SQL lookup",
        lookUp(new GuardedDataSource(enforcer, database).getConnection()),
        environment ->
            lookUp(
                DriverManager.getConnection("jdbc:" + environment.path("DATABASE_URL").asText())));
  }

  private static Callable<?> lookUp(Connection connection) throws SQLException {
    PreparedStatement query = connection.prepareStatement("SELECT faith FROM members WHERE id = ?");
    query.setInt(1, 1);
    return () -> {
      try (ResultSet row = query.executeQuery()) {
        row.next();
        return row.getString(1);
      }
    };
  }

  private void compare(String name, Callable<?> direct, Through through, String... options)
      throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                pmesh,
                "sidecar",
                "program",
                "--json",
                "--port=0",
                "--pid=" + ProcessHandle.current().pid()));
    command.addAll(List.of(options));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().keySet().removeAll(Set.of("PMESH_CREDENTIALS", "PMESH_CONTROL"));
    Process sidecar = builder.start();
    try (clients) {
      Callable<?> behind =
          through.connect(
              new ObjectMapper().createParser(sidecar.getInputStream()).readValueAsTree());
      long[] without = new long[SAMPLES];
      long[] with = new long[SAMPLES];
      for (int i = -WARM_UP; i < SAMPLES; i++) {
        long start = System.nanoTime();
        Object expected = direct.call();
        long between = System.nanoTime();
        Preconditions.checkState(expected.equals(behind.call()), "%s gave another answer", name);
        with[Math.max(i, 0)] = (System.nanoTime() - between) / 1000;
        without[Math.max(i, 0)] = (between - start) / 1000;
      }
      Arrays.sort(with);
      Arrays.sort(without);
      String peak =
          Files.readString(Path.of("/proc/" + sidecar.pid() + "/status"))
              .replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1");
      System.out.printf(
          "%-10s median %4d -> %4d us, p99 %5d -> %5d us, %d MB%n",
          name,
          without[SAMPLES / 2],
          with[SAMPLES / 2],
          without[SAMPLES * 99 / 100],
          with[SAMPLES * 99 / 100],
          Long.parseLong(peak) / 1024);
    } finally {
      sidecar.destroy();
      sidecar.waitFor();
    }
  }
}
