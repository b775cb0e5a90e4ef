package dev.pmesh.cli.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.cli.Main;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.sidecar.program.Door;
import dev.pmesh.stores.Ports;
import dev.pmesh.testkit.WebServer;
import dev.pmesh.testkit.contract.GuardedProcess;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Each stock client sends the same texts directly and through one real sidecar, which is killed and
 * started again halfway. The server holds a call of each until then, and Kafka's clients send while
 * the sidecar is dead. Like any program, they repeat a call that met nobody or was refused.
 */
@Timeout(value = 8, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KilledSidecarTest {
  private static final Duration PATIENCE = Duration.ofMinutes(4);
  private static final InetSocketAddress ANY_PORT = Door.loopback(0);
  private static final Path NODE_PATH =
      Path.of(System.getProperty("pmesh.root"), "target", "node", "node_modules");
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        model: {kind: service, purposes: [matchmaking]}
        matcher: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        "t-*": {kind: topic, carrier: true}
      sources:
        model: [religion]
      """;

  private static final String LARGE = "x".repeat(300_000);
  private static final String MISSING = "nobody";
  private static final String HELD = "held ";
  private static final List<String> TEXTS = List.of("ann", "", "Zoë 貴", LARGE, MISSING);
  private static final Pattern AWAY = Pattern.compile("(failed|502|503|UNAVAILABLE) .*");

  record Case(String language, String protocol) {
    String name(boolean directly) {
      return String.join("-", "t", language, protocol, directly ? "direct" : "sidecar");
    }

    boolean isKafka() {
      return protocol.equals("kafka");
    }

    String expected(String text, int position) {
      return switch (protocol) {
        case "http" -> (text.equals(MISSING) ? "404 " : "200 ") + text;
        case "grpc" -> (text.equals(MISSING) ? "NOT_FOUND " : "OK ") + text;
        default -> position + " " + text;
      };
    }
  }

  static final List<Case> CASES =
      Stream.of("java", "python", "node")
          .flatMap(language -> Stream.of("http", "grpc", "kafka").map(it -> new Case(language, it)))
          .toList();

  private static final Closer parts = Closer.create();
  private static final ExecutorService threads = Executors.newCachedThreadPool();
  private static final Map<String, Future<List<String>>> outcomes = new HashMap<>();
  private static final Set<String> waiting = ConcurrentHashMap.newKeySet();
  private static final Set<String> cutOff = ConcurrentHashMap.newKeySet();
  private static final CountDownLatch killed = new CountDownLatch(1);

  @TempDir static Path dir;
  private static ClusterFolder cluster;
  private static Map<String, String> servers;
  private static int proxyPort;

  @BeforeAll
  @Timeout(value = 12, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  static void killTheSidecarUnderAllClients() throws Exception {
    parts.register(threads::shutdownNow);
    installClients();
    String[] sidecar = startServers();
    Process first = startSidecar(sidecar);
    for (Case each : CASES) {
      for (boolean directly : List.of(true, false)) {
        Process client = startClient(each, directly, "matcher");
        outcomes.put(each.name(directly), threads.submit(() -> converse(each, directly, client)));
      }
    }
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(outcomes.keySet())
                    .allMatch(name -> waiting.contains(name) || outcomes.get(name).isDone()));
    first.destroyForcibly().waitFor();
    killed.countDown();
    Process unused = startSidecar(sidecar);
  }

  @AfterAll
  static void stop() throws IOException {
    killed.countDown();
    parts.close();
  }

  @ParameterizedTest
  @FieldSource("CASES")
  void bothWaysEndAlike(Case each) throws Exception {
    List<String> texts = script("");
    List<String> expected =
        IntStream.range(0, texts.size())
            .mapToObj(i -> shorten(each.expected(texts.get(i), i)))
            .toList();
    assertThat(outcomes.get(each.name(true)).get()).as("directly").isEqualTo(expected);
    assertThat(outcomes.get(each.name(false)).get()).as("through").isEqualTo(expected);
    if (each.isKafka()) {
      try (Brokers brokers = brokers()) {
        assertThat(brokers.ends(List.of(each.name(true), each.name(false))).values())
            .containsOnly((long) texts.size());
      }
    } else {
      assertThat(cutOff).contains(each.name(false));
      assertThat(ask(startClient(each, false, "ads"), "ann", () -> {}))
          .startsWith(each.protocol.equals("http") ? "403 " : "PERMISSION_DENIED ");
    }
  }

  private static List<String> script(String client) {
    return Stream.of(TEXTS, List.of(HELD + client), TEXTS).flatMap(List::stream).toList();
  }

  private static String shorten(String outcome) {
    return outcome.replace(LARGE, "the large text");
  }

  private static List<String> converse(Case each, boolean directly, Process client) {
    String name = each.name(directly);
    List<String> told = new ArrayList<>();
    for (String text : script(name)) {
      if (each.isKafka()) {
        holdIfAsked(text);
      }
      Runnable away = text.startsWith(HELD) ? () -> cutOff.add(name) : () -> {};
      told.add(shorten(ask(client, text, away)).replace(name, ""));
    }
    return told;
  }

  private static String ask(Process client, String text, Runnable ifAway) {
    return await()
        .pollInSameThread()
        .atMost(PATIENCE)
        .until(
            () -> {
              client.outputWriter(UTF_8).append(text).append('\n').flush();
              String outcome = client.inputReader(UTF_8).readLine();
              assertThat(outcome).as("the client's answer").isNotNull();
              return outcome;
            },
            outcome -> {
              boolean away = AWAY.matcher(outcome).matches();
              if (away) {
                ifAway.run();
              }
              return !away;
            });
  }

  private static void holdIfAsked(String text) {
    if (text.startsWith(HELD)) {
      waiting.add(text.substring(HELD.length()));
      Uninterruptibles.awaitUninterruptibly(killed);
    }
  }

  private static void answer(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    byte[] body = request.getInputStream().readAllBytes();
    String text = new String(body, UTF_8);
    holdIfAsked(text);
    response.setStatus(text.equals(MISSING) ? 404 : 200);
    response.getOutputStream().write(body);
  }

  private static void reply(byte[] request, StreamObserver<byte[]> reply) {
    String text = new String(request, UTF_8);
    holdIfAsked(text);
    if (text.equals(MISSING)) {
      reply.onError(Status.NOT_FOUND.withDescription(text).asException());
    } else {
      reply.onNext(request);
      reply.onCompleted();
    }
  }

  private static void installClients() throws Exception {
    assumeTrue(Files.isDirectory(NODE_PATH), "Node's clients are missing: see .ci/run");
    String imports = "/usr/bin/python3 -c 'import grpc, confluent_kafka'";
    assumeTrue(
        start(new ProcessBuilder("sh", "-c", imports)).waitFor() == 0,
        "Python's clients are missing");
    for (String name : List.of("client.py", "client.js")) {
      Files.write(
          dir.resolve(name), Resources.toByteArray(Resources.getResource("stock-clients/" + name)));
    }
  }

  /** Gives the arguments of a sidecar that calls the guarded ones. */
  private static String[] startServers() throws Exception {
    JavaAgent.doWithout();
    cluster = new ClusterFolder(dir.resolve("cluster"));
    // On a busy machine a short lease can run out in a hand-over, which ends a sidecar.
    String topology = "{\"shards\": 0, \"lease_ms\": 30000}";
    parts.register(() -> Pmesh.run(cluster.dir(), 0, "down"));
    Pmesh.run(
        cluster.dir(),
        0,
        "up",
        "--topology=" + Files.writeString(dir.resolve("topology.json"), topology),
        "--policy=" + Files.writeString(dir.resolve("policy.yaml"), POLICY));
    try (Brokers brokers = brokers()) {
      for (Case each : CASES.stream().filter(Case::isKafka).toList()) {
        brokers.createTopics(Map.of(each.name(true), 1, each.name(false), 1));
      }
    }
    servers =
        Map.of(
            "http", serve(new WebServer(dir, null, none -> {}, KilledSidecarTest::answer)),
            "grpc", serve(NettyServerBuilder.forAddress(ANY_PORT)));

    // Kafka has the port after the proxy's.
    proxyPort = Ports.free();
    for (int next = Ports.free(); next != proxyPort + 1; next = Ports.free()) {
      proxyPort = next;
    }
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "sidecar",
                "model",
                "--cluster=" + cluster.dir(),
                "--port=" + proxyPort,
                "--pid=" + ProcessHandle.current().pid()));
    for (String name : List.of("matcher", "ads")) {
      Path keys = cluster.credentials(new Identity(Role.SERVICE, name)).dir();
      Enforcer service = Enforcer.connect(keys, cluster.controlAddresses());
      parts.register(service::close);
      var web =
          new WebServer(
              dir,
              service.credentials(),
              new MeshFilter(service)::register,
              KilledSidecarTest::answer);
      arguments.add("--call-http=" + name + "=" + serve(web));
      arguments.add("--call-grpc=" + name + "=" + serve(MeshGrpc.server(service, ANY_PORT)));
    }
    return arguments.toArray(String[]::new);
  }

  private static Brokers brokers() {
    return Brokers.connect(
        cluster.credentials(Role.OPERATOR), cluster.topology().queue(0).bootstrap());
  }

  private static String serve(WebServer server) {
    parts.register(server::close);
    return server.uri("/").getAuthority();
  }

  private static String serve(ServerBuilder<?> builder) throws IOException {
    var service =
        ServerServiceDefinition.builder("test")
            .addMethod(StockClient.METHOD, ServerCalls.asyncUnaryCall(KilledSidecarTest::reply));
    Server server = builder.executor(threads).addService(service.build()).build().start();
    parts.register(server::shutdownNow);
    return "127.0.0.1:" + server.getPort();
  }

  private static Process startSidecar(String[] arguments) throws IOException {
    Process sidecar = start(GuardedProcess.jvm(Main.class, arguments));
    assertThat(sidecar.inputReader().readLine()).as("the sidecar's first variable").contains("=");
    return sidecar;
  }

  private static Process startClient(Case each, boolean directly, String service)
      throws IOException {
    ProcessBuilder client =
        switch (each.language) {
          case "java" -> GuardedProcess.jvm(StockClient.class);
          case "python" -> new ProcessBuilder("/usr/bin/python3", "-Xutf8", "client.py");
          default -> new ProcessBuilder("node", "client.js");
        };
    List<String> command = client.command();
    command.add(each.protocol);
    if (!each.isKafka()) {
      command.add(directly ? servers.get(each.protocol) : service + ":80");
    } else if (directly) {
      // Only an operator reaches a broker with no enforcer.
      String keys = cluster.credentials(Role.OPERATOR).dir().toString();
      command.addAll(List.of(cluster.topology().queue(0).bootstrap(), each.name(true), keys));
    } else {
      command.addAll(List.of("127.0.0.1:" + (proxyPort + 1), each.name(false)));
    }
    client.environment().keySet().retainAll(Set.of("PATH"));
    client.environment().put("NODE_PATH", NODE_PATH.toString());
    if (!directly) {
      Stream.of("HTTP_PROXY", "http_proxy", "grpc_proxy")
          .forEach(name -> client.environment().put(name, "http://127.0.0.1:" + proxyPort));
    }
    return start(client);
  }

  private static Process start(ProcessBuilder builder) throws IOException {
    Process process =
        builder.directory(dir.toFile()).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    parts.register(process::destroyForcibly);
    return process;
  }
}
