package dev.pmesh.examples.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts the application in a process of its own, on a cluster from {@code pmesh up}. */
class ProfilesApplicationTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir Path dir;
  private final int port = Ports.free();

  @AfterEach
  void down() {
    // This JVM is the operator's too, who holds nothing of the callers'.
    Exits.forgetClosed();
    pmesh("down");
  }

  @Test
  void faithReachesTheRankerAndNeverAds() throws Exception {
    // A long lease, so that a busy machine costs no request a refusal.
    Path topology = Files.writeString(dir.resolve("topology.json"), "{\"lease_ms\": 30000}");
    pmesh("up", "--policy=policy.yaml", "--topology=" + topology);
    pmesh("kafka", "create", "profile-views", "--partitions=1");
    // Issued now, as this thread may write no file once it has held a faith.
    var unused = cluster().credentials(Role.AUDITOR);
    unused = cluster().credentials(new Identity(Role.OWNER, "privacy"));
    String policy = Files.readString(Path.of("policy.yaml"));
    Files.writeString(
        dir.resolve("observing.yaml"),
        policy.replaceAll("(ads|log:profiles\"): \\{", "$0observe: true, "));
    // The first migration meets a bare database, and the second an enrolled one.
    start("--spring.flyway.target=1", "--spring.jpa.hibernate.ddl-auto=none").stop();
    Path more = Files.createDirectory(dir.resolve("migrations"));
    Files.writeString(more.resolve("V3__seed.sql"), "INSERT INTO member VALUES (2, 'cy')");
    Files.writeString(more.resolve("V3.1__capitals.sql"), "UPDATE member SET name = initcap(name)");
    try (Child app =
            start(
                "--spring.flyway.locations=db/migration,filesystem:" + more,
                "--pmesh.migrations.3.member=",
                "--pmesh.migrations[3.1].member=profile");
        Enforcer ranker = connect("ranker");
        Enforcer ads = connect("ads")) {
      assertThat(get(ads, "/members/1/name")).isEqualTo("Ann");
      assertThat(pmesh("audit", "--json"))
          .contains("gain: public in member", "gain: profile in member");
      await().atMost(PATIENCE).until(() -> get(ads, "/viewed").contains("Ann"));

      assertThat(get(ranker, "/members/1/faith")).isEqualTo("quaker");
      // From the cache, which the ranker's request has filled.
      assertBlocked(ads, "/members/1/faith");

      // The label went with the event, through the listener and into its table.
      await().atMost(PATIENCE).until(() -> get(ranker, "/viewed").contains("quaker"));
      String block = assertBlocked(ads, "/viewed");

      assertBlocked(ranker, "/members/1/faith-then-visit");
      assertThat(get(ads, "/visits")).isEqualTo("3");

      String id = send(ads, request("/members").POST(HttpRequest.BodyPublishers.ofString("Bo")));
      assertThat(get(ads, "/members/" + id + "/name")).isEqualTo("Bo");
      // A faith that is saved with a member closes only its own column.
      id =
          send(
              ranker,
              request("/members?faith=jain").POST(HttpRequest.BodyPublishers.ofString("Di")));
      assertThat(get(ads, "/members/" + id + "/name")).isEqualTo("Di");

      assertThat(Files.readString(app.launch().log()))
          .contains("Showing Ann", "(message withheld) [request")
          .doesNotContain("quaker");

      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(pmesh("why", block))
                      .contains("profile.religion into viewed_value from profiles"));
      observeReadTheReportAndEnforce(app, ranker, ads);
    }
  }

  /** The steps of docs/adopting.md. */
  private void observeReadTheReportAndEnforce(Child app, Enforcer ranker, Enforcer ads)
      throws Exception {
    String observing = dir.resolve("observing.yaml").toString();
    assertThat(pmesh(1, "policy", "apply", observing)).contains("privacy: ", "only observes");
    pmesh("policy", "approve", observing, "--owner=privacy");
    assertThat(pmesh("policy", "apply", observing, "--keep-access"))
        .contains("block nothing: ads, log:profiles");

    assertThat(get(ads, "/members/1/faith")).isEqualTo("quaker");
    assertThat(Files.readString(app.launch().log())).contains("Showing quaker");
    assertBlocked(ranker, "/members/1/faith-then-visit");
    assertThat(pmesh(1, "policy", "observed"))
        .contains(
            "would break: 2",
            "profiles -> ads: profile.religion does not allow ads",
            "profiles -> log:profiles",
            "profile.religion: {owner: privacy, allow: [ads, matchmaking]}");

    pmesh("policy", "apply", "policy.yaml", "--keep-access");
    assertBlocked(ads, "/members/1/faith");
    assertThat(pmesh("policy", "observed")).contains("Every destination enforces");
  }

  private Child start(String... settings) {
    var topology = cluster().topology();
    List<String> args = new ArrayList<>(List.of(settings));
    args.addAll(
        List.of(
            "--server.address=127.0.0.1",
            "--server.port=" + port,
            "--spring.datasource.hikari.connection-test-query=SELECT 1",
            "--pmesh.credentials=" + credentials("profiles"),
            "--pmesh.control=" + String.join(",", topology.controlAddresses()),
            "--pmesh.kafka=" + topology.queue(0).bootstrap(),
            "--pmesh.postgres=" + String.join(",", topology.shard(0)),
            "--pmesh.operator=" + cluster().credentials(Role.OPERATOR).dir()));
    Child app =
        Child.start(
            Jvm.launch(
                "profiles",
                dir.resolve("app"),
                512,
                List.of("-XX:TieredStopAtLevel=1"),
                ProfilesApplication.class.getName(),
                args));
    app.await("its port", PATIENCE, () -> Ports.listening("127.0.0.1", port));
    return app;
  }

  @CanIgnoreReturnValue
  private String assertBlocked(Enforcer caller, String path) {
    return assertThrows(BlockedException.class, () -> get(caller, path)).auditId().toString();
  }

  private String get(Enforcer caller, String path) throws Exception {
    return send(caller, request(path));
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + path));
  }

  private static String send(Enforcer caller, HttpRequest.Builder builder) throws Exception {
    HttpRequest request = builder.build();
    HttpClient client =
        MeshHttpClient.newBuilder(caller).service("profiles", request.uri()).build();
    try (Scope job = caller.enter("job")) {
      HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return response.body();
    }
  }

  private Enforcer connect(String service) {
    return Enforcer.connect(credentials(service), cluster().controlAddresses());
  }

  private Path credentials(String service) {
    return cluster().credentials(new Identity(Role.SERVICE, service)).dir();
  }

  private ClusterFolder cluster() {
    return new ClusterFolder(dir.resolve("cluster"));
  }

  private String pmesh(String... args) {
    return pmesh(0, args);
  }

  private String pmesh(int code, String... args) {
    return new Commands(cluster()).run(code, args);
  }
}
