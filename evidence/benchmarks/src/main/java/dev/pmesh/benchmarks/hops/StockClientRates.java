package dev.pmesh.benchmarks.hops;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.http.clients.StockClients;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.WebServer;
import feign.Client;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509TrustManager;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.Response;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.core5.http.io.entity.EntityUtils;

/**
 * OkHttp, Apache's client and Feign fetch from a Tomcat in the same process, over mutual TLS.
 * Arguments: {@code plain}, in a JVM with no agent, or {@code guarded}, and then sizes in bytes.
 */
public final class StockClientRates {
  private static final int THREADS = 4;

  private final SSLContext tls;
  private final X509TrustManager trust;

  private StockClientRates(Credentials caller) {
    this.tls = caller.sslContext(peer -> true);
    this.trust = caller.trustManager(peer -> true);
  }

  public static void main(String[] args) throws Exception {
    Preconditions.checkArgument(args.length >= 2, "usage: plain|guarded BYTES...");
    Path dir = Files.createTempDirectory("pmesh-clients");
    ExecutorService pool = Executors.newCachedThreadPool();
    try (TestMesh mesh = TestMesh.start(HopThroughput.POLICY)) {
      for (String size : Arrays.asList(args).subList(1, args.length)) {
        byte[] body = new byte[Integer.parseInt(size)];
        new SplittableRandom(1).nextBytes(body);
        if (args[0].equals("plain")) {
          plain(mesh, dir, pool, body);
        } else {
          guarded(mesh, dir, pool, body);
        }
      }
    } finally {
      pool.shutdown();
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void plain(TestMesh mesh, Path dir, ExecutorService pool, byte[] body)
      throws Exception {
    Credentials served = mesh.credentials(Role.SERVICE, "server");
    try (WebServer server = new WebServer(dir, served, none -> {}, giving(body))) {
      var clients = new StockClientRates(mesh.credentials(Role.SERVICE, "client"));
      for (var client : clients.of(server.uri("/"), false)) {
        Duel.Load load = Duel.onThreads(pool, THREADS, checking(client.getValue(), body));
        Duel.alone(client.getKey() + " " + body.length + " B, plain", load);
      }
    }
  }

  private static void guarded(TestMesh mesh, Path dir, ExecutorService pool, byte[] body)
      throws Exception {
    Enforcer caller = mesh.enforcer("client");
    Enforcer served = mesh.enforcer("server");
    try (WebServer server =
            new WebServer(
                dir, served.credentials(), new MeshFilter(served)::register, giving(body));
        StockClients stock =
            StockClients.over(
                MeshHttpClient.newBuilder(caller).service("server", server.uri("/")).build())) {
      for (var client : new StockClientRates(caller.credentials()).of(server.uri("/"), true)) {
        Duel.Operation call = HopThroughput.inRequest(caller, checking(client.getValue(), body));
        Duel.alone(
            client.getKey() + " " + body.length + " B, guarded",
            Duel.onThreads(pool, THREADS, call));
      }
    }
  }

  private static WebServer.Handler giving(byte[] body) {
    return (request, response) -> {
      response.setContentLength(body.length);
      response.getOutputStream().write(body);
    };
  }

  private static Duel.Operation checking(Callable<byte[]> fetch, byte[] body) {
    return () -> Preconditions.checkState(Arrays.equals(fetch.call(), body));
  }

  private List<Map.Entry<String, Callable<byte[]>>> of(URI uri, boolean guarded) {
    // Feign's own connections are kept for any client that has its own TLS.
    Client feign =
        guarded
            ? new Client.Default(null, null)
            : new Client.Default(tls.getSocketFactory(), (host, session) -> true);
    return List.of(
        Map.entry("OkHttp", okHttp(uri)),
        Map.entry("Apache", apache(uri)),
        Map.entry("Feign", feign(feign, uri)));
  }

  /** The mesh's certificates name a service, and no host. */
  private Callable<byte[]> okHttp(URI uri) {
    OkHttpClient client =
        new OkHttpClient.Builder()
            .sslSocketFactory(tls.getSocketFactory(), trust)
            .hostnameVerifier((host, session) -> true)
            .build();
    return () -> {
      Request request = new Request.Builder().url(uri.toString()).build();
      try (Response response = client.newCall(request).execute()) {
        return response.body().bytes();
      }
    };
  }

  private Callable<byte[]> apache(URI uri) {
    var connections =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setTlsSocketStrategy(
                new DefaultClientTlsStrategy(
                    tls, HostnameVerificationPolicy.CLIENT, (host, session) -> true));
    var client =
        HttpClients.custom()
            .setConnectionManager(connections.build())
            .disableConnectionState()
            .build();
    return () -> client.execute(new HttpGet(uri), got -> EntityUtils.toByteArray(got.getEntity()));
  }

  private static Callable<byte[]> feign(Client client, URI uri) {
    return () -> {
      var request =
          feign.Request.create(
              feign.Request.HttpMethod.GET, uri.toString(), Map.of(), null, null, null);
      try (InputStream body =
          client.execute(request, new feign.Request.Options()).body().asInputStream()) {
        return body.readAllBytes();
      }
    };
  }
}
