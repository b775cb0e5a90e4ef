package dev.pmesh.cli.exits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.protobuf.Empty;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * A process that is frozen for longer than its lease, while it waits for an outside server, for a
 * plain gRPC peer and for room on its standard output. It has no write under way, so it lives.
 */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class WaitingExitsTest {
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final MethodDescriptor.Marshaller<Empty> EMPTY =
      ProtoUtils.marshaller(Empty.getDefaultInstance());
  private static final MethodDescriptor<Empty, Empty> CALL =
      MethodDescriptor.newBuilder(EMPTY, EMPTY)
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("legacy/Call")
          .build();
  private static final String POLICY =
      """
      purposes: [analytics, ads]
      categories:
        religion: {owner: privacy, allow: [analytics]}
      destinations:
        waiter: {kind: service, carrier: true}
        site: {kind: sink, purposes: [analytics]}
        legacy: {kind: sink, purposes: [analytics]}
        "log:waiter": {kind: sink, purposes: [%s]}
      sources:
        route:entry: [religion]
        site: []
        legacy: []
      """;

  @Test
  void itGetsItsRepliesAndPrintsNothingThatWasForbiddenMeanwhile(@TempDir Path dir)
      throws Exception {
    ClusterFolder folder = new ClusterFolder(dir.resolve("cluster"));
    CompletableFuture<HttpExchange> posted = new CompletableFuture<>();
    CompletableFuture<StreamObserver<Empty>> called = new CompletableFuture<>();
    HttpServer site = HttpServer.create(LOOPBACK, 0);
    site.createContext("/", posted::complete);
    site.start();
    try (Cluster cluster = new Cluster(Topology.of(Shape.local(3, 1, 0, 0, false)), 0, folder)) {
      cluster.start();
      cluster.awaitReady();
      Server legacy =
          GrpcTls.server(LOOPBACK, folder.credentials(new Identity(Role.PLAIN, "legacy")))
              .addService(
                  ServerServiceDefinition.builder("legacy")
                      .addMethod(
                          CALL, ServerCalls.asyncUnaryCall((none, reply) -> called.complete(reply)))
                      .build())
              .build()
              .start();
      List<String> control = folder.controlAddresses();
      Process waiter = null;
      try (AdminClient admin = new AdminClient(folder.credentials(Role.ADMIN), control)) {
        admin.apply(POLICY.formatted("analytics"));
        waiter =
            new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx128m",
                    "-cp",
                    System.getProperty("java.class.path"),
                    Waiter.class.getName(),
                    folder.credentials(new Identity(Role.SERVICE, "waiter")).dir().toString(),
                    String.join(",", control),
                    "http://127.0.0.1:" + site.getAddress().getPort(),
                    "127.0.0.1:" + legacy.getPort(),
                    dir.resolve("tightened").toString())
                .redirectError(dir.resolve("errors").toFile())
                .start();
        InputStream output = waiter.getInputStream();
        CompletableFuture.allOf(posted, called).get(1, TimeUnit.MINUTES);
        assertThat(output.read()).as("the start of the long line").isEqualTo(' ');
        // For the pipe to fill, and the last writes to return.
        Thread.sleep(1000);

        signal("-STOP", waiter);
        admin.apply(POLICY.formatted("analytics, ads"));
        signal("-CONT", waiter);

        // Replies that come before its new lease would be refused.
        await().atMost(1, TimeUnit.MINUTES).until(() -> Files.exists(dir.resolve("tightened")));
        posted.get().sendResponseHeaders(204, -1);
        called.get().onNext(Empty.getDefaultInstance());
        called.get().onCompleted();
        String printed = new String(output.readAllBytes(), UTF_8);
        assertThat(waiter.waitFor()).as(Files.readString(dir.resolve("errors"))).isZero();
        assertThat(printed.strip()).doesNotContain("faith").contains("withheld");
      } finally {
        Optional.ofNullable(waiter).ifPresent(Process::destroyForcibly);
        legacy.shutdownNow();
        site.stop(0);
      }
    }
  }

  private static void signal(String signal, Process process) throws Exception {
    assertThat(new ProcessBuilder("kill", signal, "" + process.pid()).start().waitFor()).isZero();
  }

  /**
   * Arguments: credentials, control addresses, the site's URL, the plain peer's address, and a file
   * to make once it has a lease on a newer policy.
   */
  public static final class Waiter {
    private Waiter() {}

    public static void main(String[] args) throws Exception {
      Enforcer enforcer = Enforcer.connect(Path.of(args[0]), Splitter.on(',').splitToList(args[1]));
      URI site = URI.create(args[2]);
      long first = enforcer.gate().policy().version();
      new Thread(() -> touchOnNewPolicy(enforcer, first, Path.of(args[4]))).start();
      try (Scope scope = enforcer.enter("entry")) {
        Future<?> page =
            MeshHttpClient.newBuilder(enforcer)
                .outside("site", site)
                .build()
                .sendAsync(
                    HttpRequest.newBuilder(site).build(), HttpResponse.BodyHandlers.discarding());
        Future<?> reply =
            ClientCalls.futureUnaryCall(
                MeshGrpc.channel(enforcer, "legacy", List.of(args[3]))
                    .newCall(CALL, CallOptions.DEFAULT),
                Empty.getDefaultInstance());
        System.out.write((" ".repeat(1 << 20) + "faith\n").getBytes(UTF_8));
        page.get();
        reply.get();
      }
      System.exit(0);
    }

    private static void touchOnNewPolicy(Enforcer enforcer, long version, Path file) {
      await()
          .forever()
          .ignoreExceptions()
          .until(() -> enforcer.gate().policy().version() > version);
      await().until(file.toFile()::createNewFile);
    }
  }
}
