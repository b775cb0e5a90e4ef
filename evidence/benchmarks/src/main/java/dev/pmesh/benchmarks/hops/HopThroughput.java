package dev.pmesh.benchmarks.hops;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.exits.FileSink;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.WebServer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Guarded gRPC, HTTP and file writes against their plain counterparts, with the same TLS and
 * threads. Arguments: {@code grpc}, {@code http} or {@code file}, then the message sizes in bytes.
 * The properties {@code warmup} and {@code seconds} set how long each comparison takes.
 */
public final class HopThroughput {
  static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        profile: {owner: product, allow: ["*"]}
        profile.religion: {owner: privacy, allow: [matchmaking]}
        location.city: {owner: geo, allow: ["*"]}
      destinations:
        client: {kind: service, purposes: [matchmaking]}
        server: {kind: service, purposes: [matchmaking]}
        legacy: {kind: sink, purposes: [matchmaking]}
      sources:
        entry: [profile, profile.religion, location.city]
        legacy: [profile]
      """;

  private HopThroughput() {}

  public static void main(String[] args) throws Exception {
    Preconditions.checkArgument(args.length >= 2, "usage: grpc|http|file BYTES...");
    Path dir = Files.createTempDirectory("pmesh-hops");
    ExecutorService pool = Executors.newCachedThreadPool();
    try (TestMesh mesh = TestMesh.start(POLICY)) {
      for (String size : Arrays.asList(args).subList(1, args.length)) {
        byte[] message = new byte[Integer.parseInt(size)];
        new SplittableRandom(1).nextBytes(message);
        switch (args[0]) {
          case "grpc" -> GrpcLoad.compare(mesh, message);
          case "http" -> http(mesh, dir, pool, message);
          case "file" -> file(mesh, dir, pool, message);
          default -> throw new IllegalArgumentException("no such benchmark: " + args[0]);
        }
      }
    } finally {
      pool.shutdown();
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void http(TestMesh mesh, Path dir, ExecutorService pool, byte[] message)
      throws Exception {
    Enforcer client = mesh.enforcer("client");
    Enforcer server = mesh.enforcer("server");
    WebServer.Handler echo =
        (request, response) -> {
          byte[] body = request.getInputStream().readAllBytes();
          response.setContentLength(body.length);
          response.getOutputStream().write(body);
        };
    try (WebServer plain = new WebServer(dir, server.credentials(), none -> {}, echo);
        WebServer guarded =
            new WebServer(dir, server.credentials(), new MeshFilter(server)::register, echo)) {
      Duel.Operation guardedPost =
          post(
              MeshHttpClient.newBuilder(client).service("server", guarded.uri("/")).build(),
              guarded.uri("/echo"),
              message);
      Duel.run(
          "HTTP " + message.length + " B",
          Duel.onThreads(pool, 4, post(plainClient(client), plain.uri("/echo"), message)),
          ImmutableMap.of(
              "plain again",
              Duel.onThreads(pool, 4, post(plainClient(client), plain.uri("/echo"), message)),
              "guarded",
              Duel.onThreads(pool, 4, inRequest(client, guardedPost))));
    }
  }

  private static HttpClient plainClient(Enforcer client) {
    return HttpClient.newBuilder()
        .sslContext(client.credentials().sslContext(peer -> true))
        .build();
  }

  private static Duel.Operation post(HttpClient client, URI uri, byte[] message) {
    return () -> {
      HttpRequest request =
          HttpRequest.newBuilder(uri).POST(BodyPublishers.ofByteArray(message)).build();
      Preconditions.checkState(
          Arrays.equals(client.send(request, BodyHandlers.ofByteArray()).body(), message));
    };
  }

  private static void file(TestMesh mesh, Path dir, ExecutorService pool, byte[] record)
      throws Exception {
    Enforcer writer = mesh.enforcer("client");
    Path path = dir.resolve("sink");
    try (Exits exits = Exits.guard(writer.gate());
        FileSink sink = FileSink.open(writer, "legacy", path);
        FileChannel channel = FileChannel.open(path, StandardOpenOption.APPEND)) {
      // Not this thread's, or the plain side's tasks would have it too.
      Zone zone = writer.gate().open(writer.label("profile.religion"), "entry", null);
      for (int threads : List.of(1, 8)) {
        Duel.Load plain =
            Duel.onThreads(pool, threads, () -> channel.write(ByteBuffer.wrap(record)));
        Duel.Load guarded =
            Duel.onThreads(
                pool, threads, zone.wrap(() -> Denial.requireNone(sink.tryAppend(record)))::run);
        Duel.run(
            "file " + record.length + " B, " + threads + " threads",
            counted(plain, channel, record.length),
            ImmutableMap.of(
                "plain again",
                counted(plain, channel, record.length),
                "guarded",
                counted(guarded, channel, record.length)));
      }
    }
  }

  /** Checks that the file holds every record, and empties it. */
  private static Duel.Load counted(Duel.Load load, FileChannel file, int recordBytes) {
    return deadline -> {
      long count = load.runUntil(deadline);
      Preconditions.checkState(file.size() == count * recordBytes);
      file.truncate(0);
      return count;
    };
  }

  static Duel.Operation inRequest(Enforcer enforcer, Duel.Operation operation) {
    return () -> {
      try (Scope scope = enforcer.enter("entry")) {
        operation.run();
      }
    };
  }
}
