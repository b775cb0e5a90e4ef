package dev.pmesh.console;

import static dev.pmesh.console.LiveMesh.PATIENCE;
import static dev.pmesh.console.LiveMesh.POLICY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.internal.link.OnBehalf;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.PolicyQuery;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonApiTest {
  private static LiveMesh mesh;

  private final Client auditor = Client.of(Role.AUDITOR, "auditor");
  private final Client admin = Client.of(Role.ADMIN, "ada");
  private final Client nobody = new Client(HttpClient.newHttpClient(), "http", "");

  private record Client(HttpClient http, String scheme, String token) {
    static Client of(Role role, String name) {
      var tls = mesh.credentials(role, name).sslContext(peer -> true);
      return new Client(HttpClient.newBuilder().sslContext(tls).build(), "https", "");
    }

    HttpRequest.Builder to(String path) {
      return HttpRequest.newBuilder(URI.create(scheme + "://" + mesh.web + path))
          .header("Authorization", "Bearer " + token);
    }

    HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> get(String path) throws Exception {
      return send(to(path));
    }

    HttpResponse<String> post(String path, Object body) throws Exception {
      String text = Exchange.JSON.writeValueAsString(body);
      return send(
          to(path).header("Content-Type", "application/json").POST(BodyPublishers.ofString(text)));
    }
  }

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    mesh = new LiveMesh(dir);
  }

  @AfterAll
  static void stop() throws Exception {
    mesh.close();
  }

  @Test
  void anAuditorSearchesExplainsAndExports() throws Exception {
    AuditId id = mesh.request("=profiles");

    assertThat(
            json(auditor.get("/api/v1/audit?destination=ads&category=religion"))
                .findValuesAsText("id"))
        .contains(id.toString());
    JsonNode why = json(auditor.get("/api/v1/audit/why?id=" + id));
    assertThat(why.get("line").asInt()).isEqualTo(3);
    assertThat(why.at("/entered/0/through").asText()).isEqualTo("=profiles");
    assertThat(auditor.get("/api/v1/audit/export?format=csv").body())
        .startsWith("id,time")
        .contains(id + ",");
    assertThat(auditor.get("/api/v1/audit/export").body()).contains("{\"id\":\"" + id);
    assertThat(auditor.get("/api/v1/policy?at=2001-01-01").statusCode()).isEqualTo(404);
    assertThat(json(auditor.get("/api/v1/policy?at=2999-01-01")).has("yaml")).isTrue();
    assertThat(
            json(auditor.get("/api/v1/policy/where?category=religion")).get("purposes").toString())
        .isEqualTo("[\"matchmaking\"]");
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(
                        json(auditor.get("/api/v1/flows?destination=ads&category=religion"))
                            .findValuesAsText("outcome"))
                    .containsExactly("blocked"));
  }

  @Test
  void aLooseningTakesItsOwnerAndIsRecordedInTheAdminsName() throws Exception {
    Object change = Map.of("change", Map.of("yaml", POLICY.replace("owner: geo", "owner: maps")));
    Client owner = Client.of(Role.OWNER, "geo");

    HttpResponse<String> unapproved = admin.post("/api/v1/policy/apply", change);
    assertThat(unapproved.statusCode()).isEqualTo(403);
    assertThat(unapproved.body()).contains("geo");
    assertThat(admin.post("/api/v1/policy/approve", change).statusCode()).isEqualTo(403);
    json(owner.post("/api/v1/policy/approve", change));
    json(Client.of(Role.OWNER, "maps").post("/api/v1/policy/approve", change));
    assertThat(owner.post("/api/v1/policy/apply", change).statusCode()).isEqualTo(403);
    assertThat(auditor.post("/api/v1/policy/shadow", Map.of()).statusCode()).isEqualTo(403);

    assertThat(json(admin.post("/api/v1/policy/apply", change)).get("version").asInt())
        .isEqualTo(2);
    JsonNode latest = json(auditor.get("/api/v1/policy/history")).at("/versions/1");
    assertThat(latest.get("author").asText()).isEqualTo("ada");
    assertThat(latest.at("/approvedBy/0").asText()).isEqualTo("geo");
  }

  @Test
  void onlyAControlNodeIsBelievedWhenItNamesAnotherCaller() {
    try (AdminClient client =
        new AdminClient(mesh.credentials(Role.AUDITOR, "auditor"), mesh.addresses())) {
      assertThatThrownBy(
              () -> OnBehalf.of(new Identity(Role.ADMIN, "ada"), () -> client.apply(POLICY)))
          .hasMessageContaining("auditor:auditor may not");
    }
  }

  @Test
  void recordsAreForAuditorsAndNothingIsForStrangersOrServices() throws Exception {
    Client service = Client.of(Role.SERVICE, "gateway");
    for (String path : List.of("audit", "audit/export", "audit/why?id=x")) {
      assertThat(admin.get("/api/v1/" + path).statusCode()).as(path).isEqualTo(403);
    }
    for (String path : List.of("audit", "flows", "flows/map", "policy", "status")) {
      assertThat(nobody.get("/api/v1/" + path).statusCode()).as(path).isEqualTo(401);
      assertThat(service.get("/api/v1/" + path).statusCode()).as(path).isEqualTo(403);
    }
    assertThatThrownBy(
            () -> LoginLinks.request(mesh.credentials(Role.SERVICE, "gateway"), List.of(mesh.web)))
        .hasMessageContaining("may not");
  }

  @Test
  void aSessionReadsInItsRoleButChangesNothingAndEndsOnRequest() throws Exception {
    String link = LoginLinks.request(mesh.credentials(Role.ADMIN, "ada"), List.of(mesh.web));
    Client visitor = new Client(nobody.http, "http", link.substring(link.indexOf('=') + 1));
    String token = json(visitor.post("/api/v1/session", Map.of())).get("token").asText();
    Client session = new Client(nobody.http, "http", token);

    assertThat(json(session.get("/api/v1/status")).get("nodes")).hasSize(3);
    assertThat(session.get("/api/v1/audit").statusCode()).isEqualTo(403);
    assertThat(session.post("/api/v1/policy/shadow", Map.of()).statusCode()).isEqualTo(401);
    assertThat(session.post("/api/v1/login", Map.of()).statusCode()).isEqualTo(401);
    json(session.send(session.to("/api/v1/session").DELETE()));
    assertThat(session.get("/api/v1/status").statusCode()).isEqualTo(401);
  }

  @Test
  void badInputIsNamed() throws Exception {
    Map<String, String> causes =
        Map.of(
            "audit?since=soon",
            "not a time",
            "audit?category=religon",
            "religon",
            "audit?kind=leak",
            "BLOCK",
            "audit?limit=many",
            "many",
            "audit?limit=0",
            "from 1 up",
            "audit?since=1h&until=6h",
            "must be before",
            "flows?since=1h&until=6h",
            "must be before",
            "audit/why?id=7",
            "not an audit id",
            "audit/why",
            "missing",
            "flows?since=soon",
            "not a time");
    for (var cause : causes.entrySet()) {
      HttpResponse<String> response = auditor.get("/api/v1/" + cause.getKey());
      assertThat(response.statusCode()).as(cause.getKey()).isEqualTo(400);
      assertThat(response.body()).contains(cause.getValue());
    }
    assertThat(auditor.get("/api/v1/audit?destinaton=ads").body())
        .contains("'destinaton' is not one of");
    assertThat(auditor.get("/api/v1/audit/why?id=" + new AuditId(1, 1)).statusCode())
        .isEqualTo(404);
    assertThat(admin.post("/api/v1/policy/diff", Map.of("yaml", POLICY + "oops: 1\n")).body())
        .contains("oops", "12");
    assertThat(admin.post("/api/v1/policy/diff", List.of()).statusCode()).isEqualTo(400);
    assertThat(
            admin
                .send(admin.to("/api/v1/policy/shadow").POST(BodyPublishers.ofString("{}")))
                .statusCode())
        .isEqualTo(415);
  }

  @Test
  void healthAndMetricsShowVersionsLeasesRefusalsAndAuditLag() throws Exception {
    assertThatThrownBy(() -> mesh.gateway.gate().zone()).isInstanceOf(RefusedException.class);

    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> {
              assertThat(nobody.get("/health/ready").statusCode()).isEqualTo(200);
              assertThat(nobody.get("/metrics").body())
                  .contains(
                      "pmesh_ready 1.0",
                      "pmesh_policy_version{as=\"warden\"}",
                      "pmesh_leases{as=\"root\",version=",
                      "pmesh_refusals_total{cause=\"no_zone\"} 1.0",
                      "pmesh_audit_repair_lag_seconds");
            });
  }

  @Test
  void oneIdMakesOneVersionAndCannotStandForAnotherText() throws Exception {
    String text = mesh.admin.stored(PolicyQuery.getDefaultInstance()).getYaml();
    long current = mesh.admin.version();
    Object change = Map.of("id", "77", "replaces", current, "change", Map.of("yaml", text));
    JsonNode first = json(admin.post("/api/v1/policy/apply", change));
    assertThat(json(admin.post("/api/v1/policy/apply", change))).isEqualTo(first);
    Object other =
        Map.of("id", "77", "replaces", current, "change", Map.of("yaml", text + "# other\n"));
    assertThat(admin.post("/api/v1/policy/apply", other).body()).contains("another change");
    assertThat(mesh.admin.policy().version()).isEqualTo(first.get("version").asLong());
  }

  @Test
  void aRequestThatAProxyPassedOnIsNotFromTheNodesOwnMachine() throws Exception {
    assertThat(nobody.get("/metrics").statusCode()).isEqualTo(200);
    for (String header : List.of("Via", "Forwarded", "X-Forwarded-For")) {
      assertThat(nobody.send(nobody.to("/metrics").header(header, "x")).statusCode())
          .isEqualTo(403);
    }
    HostAndPort web = HostAndPort.fromString(mesh.web);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), web.getPort())) {
      String request =
          "GET /metrics HTTP/1.1\r\nHost: console.example\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 403");
    }
  }

  @Test
  void aBodyOfCountlessValuesIsRefusedBeforeItIsBuilt() throws Exception {
    Object digits = Map.of("yaml", new int[600_000]);
    assertThat(auditor.post("/api/v1/policy/diff", digits).statusCode()).isEqualTo(413);
  }

  private static JsonNode json(HttpResponse<String> response) throws Exception {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Exchange.JSON.readTree(response.body());
  }
}
