package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.RequestSources;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestInputTest {
  private static final String POLICY =
      """
      purposes: [care, ads]
      categories:
        phone: {owner: privacy, allow: [care]}
        name: {owner: privacy, allow: ["*"]}
      destinations:
        web: {kind: service, %s}
        gateway: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        browser: {kind: sink, purposes: [care]}
        crm: {kind: sink, purposes: [care]}
      sources:
        browser: []
        crm: []
        route:proxied: []
        route:GET /owners: []
        route:POST /owners: [phone]
        "route:/owners/{id}": []
        "route:PUT /owners/{id}/name": [name]
        "route:GET /calls/{number}/**": [phone]
        route:/static/**: []
        route:/pass-on/*: []
        route:GET /**/*.css: []
        "route:GET /{id:[0-9]+}": []
        "route:DELETE /pets/{id}": []
        "route:/owners#nick": [name]
        route:elsewhere /theirs: []
        route:web get /ours: []
        "route:/**#home_phone": [phone]
      """;
  private static final String JSON = "application/json";
  private static final String FORM = "application/x-www-form-urlencoded";

  private final TestMesh mesh = TestMesh.start(POLICY.formatted("carrier: true"));
  private final Enforcer service = mesh.enforcer("web");
  private final AtomicInteger handled = new AtomicInteger();
  private HttpClient client = HttpClient.newHttpClient();
  private Web web;
  private URI server;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    web = new Web(dir);
    server = web.start(null, MeshFilter.atEdge(service, "browser")::register, this::handle);
  }

  @AfterEach
  void stop() {
    web.close();
    mesh.close();
  }

  /** Answers with the label that it had before it read anything, and then with the input. */
  private void handle(HttpServletRequest in, HttpServletResponse out) throws IOException {
    handled.incrementAndGet();
    if (in.getDispatcherType() == DispatcherType.REQUEST && in.getRequestURI().contains("pass-")) {
      passOn(in, out);
      return;
    }
    Gate gate = service.gate();
    String label = mesh.policy().categories(gate.zone().label()).toString();
    in.setCharacterEncoding("UTF-8");
    out.setCharacterEncoding("UTF-8");
    if (in.getHeader("Try-Ads") != null) {
      out.getWriter().print(gate.trySend(gate.zone(), gate.target("ads")) == null);
    } else if (in.getHeader("Echo") == null) {
      out.getWriter().print(label);
    } else if (in.getHeader("Echo").equals("body")) {
      out.getWriter().print(label + Web.body(in));
    } else {
      out.getWriter()
          .print(label + in.getParameterMap().keySet() + List.of(in.getParameterValues("n")));
    }
  }

  private static void passOn(HttpServletRequest in, HttpServletResponse out) throws IOException {
    try {
      switch (in.getRequestURI()) {
        case "/pass-on/forward" -> in.getRequestDispatcher("/calls/1").forward(in, out);
        case "/pass-on/include" -> in.getRequestDispatcher("/calls/1").include(in, out);
        case "/pass-on/later" -> in.startAsync().dispatch("/calls/1");
        case "/pass-on/555" -> in.getRequestDispatcher("/view?homePhone=555").forward(in, out);
        case "/pass-on/owners" -> in.getRequestDispatcher("/owners?page=2").forward(in, out);
        default -> in.getRequestDispatcher("/a/view").forward(in, out);
      }
    } catch (ServletException e) {
      throw new IOException(e);
    }
  }

  @Test
  void aRequestHasTheSourcesOfItsPathBeforeTheApplicationSeesIt() throws Exception {
    assertThat(ask("GET /owners")).isEqualTo("[]");
    assertThat(ask("POST /owners")).isEqualTo("[phone]");
    assertThat(ask("GET /owners", "Try-Ads", "1")).isEqualTo("true");
    assertThat(ask("POST /owners", "Try-Ads", "1")).isEqualTo("false");
    assertThat(ask("PUT /owners/7/name")).isEqualTo("[name]");
    assertThat(ask("GET /calls/555")).isEqualTo("[phone]");
    assertThat(ask("GET /calls/555/a/b")).isEqualTo("[phone]");
    assertThat(ask("GET /static/a/b.css")).isEqualTo("[]");
    assertThat(ask("GET /a/b.CSS")).isEqualTo("[]");
    assertThat(ask("GET /ours")).isEqualTo("[]");
    assertThat(ask("HEAD /owners")).isEmpty();
  }

  @Test
  void thePublicIsBlockedAtAPathOrMethodThatNobodyListed() throws Exception {
    List<String> unlisted =
        List.of(
            "POST /v2/owners",
            "PUT /owners",
            "GET /sikh",
            "GET /theirs",
            "GET /",
            "GET /a/b.css/c",
            "POST /pets/1");
    for (String request : unlisted) {
      assertThat(ask(request)).as(request).isEqualTo("403");
    }
    assertThat(handled).hasValue(0);
    assertThat(mesh.audit())
        .hasSameSizeAs(unlisted)
        .allMatch(block -> block.rule().equals(RequestSources.UNLISTED))
        .noneMatch(block -> block.toString().contains("sikh"));
  }

  @Test
  void whileItsServiceObservesSuchARequestHasEveryCategory() throws Exception {
    mesh.apply(POLICY.formatted("carrier: true, observe: true"));
    assertThat(ask("POST /v2/owners")).contains("phone", "name");
    assertThat(ask("GET /owners")).isEqualTo("[]");
    assertThat(mesh.audit()).extracting(AuditEvent::rule).containsExactly(RequestSources.UNLISTED);
  }

  @Test
  void inputThatTheServiceMayNotHaveIsBlockedBeforeTheHandler() throws Exception {
    mesh.apply(POLICY.formatted("purposes: [ads]"));
    assertThat(ask("POST /owners")).isEqualTo("403");
    assertThat(send("PATCH /owners/7", JSON, "{\"homePhone\": 1}")).isEqualTo("403");
    assertThat(handled).hasValue(0);
    assertThat(send("PATCH /owners/7", JSON, "{\"pet\": 1}")).isEqualTo("[]");
  }

  @Test
  void noOtherSpellingOfAPathOrMethodLosesItsSource() throws Exception {
    for (String path :
        List.of("/owners/", "/Owners", "/%6Fwners", "/owners;a=b", "/./owners", "/x/../owners")) {
      assertThat(ask("POST " + path)).as(path).isIn("[phone]", "403");
    }
    assertThat(ask("POST /owners/")).isEqualTo("[phone]");
    assertThat(ask("GET /calls/555/../../static/a")).isEqualTo("[phone]");
    assertThat(ask("GET /static/../calls/555")).isEqualTo("[phone]");
    assertThat(ask("GET /owners?_method=POST")).isEqualTo("[phone]");
    assertThat(ask("GET /owners?%5Fmethod=POST")).isEqualTo("[phone]");
    assertThat(ask("GET /owners", "X-HTTP-Method-Override", "POST")).isEqualTo("[phone]");
  }

  @Test
  void aRequestThatIsPassedOnGainsTheSourcesOfItsNewPath() throws Exception {
    for (String how : List.of("forward", "include", "later", "555")) {
      assertThat(ask("GET /pass-on/" + how)).as(how).isEqualTo("[phone]");
    }
    assertThat(ask("GET /pass-on/to-a-view")).isEqualTo("[]");
    assertThat(ask("GET /pass-on/owners?nick=ann")).isEqualTo("[name]");
    assertThat(send("PUT /pass-on/owners", JSON, "{\"nick\": 1}")).isEqualTo("[name]");
    assertThat(send("PUT /pass-on/owners", JSON, "{\"pet\": 1}")).isEqualTo("[]");
  }

  @Test
  void theAddressOfTheReferringPageKeepsItsSources() throws Exception {
    String picture = "GET /static/a.png";
    assertThat(ask(picture, "Referer", "https://a:1/calls/555")).isEqualTo("[phone]");
    assertThat(ask(picture, "Referer", "https://a/owners?nick=ann")).contains("name");
    assertThat(ask(picture, "Referer", "https://a/owners?page=2")).isEqualTo("[]");
    assertThat(ask(picture, "Referer", "https://a/owners")).isEqualTo("[]");
  }

  @Test
  void aPreflightAndAFormsHiddenMethodReachWhatIsListed() throws Exception {
    String asks = "Access-Control-Request-Method";
    assertThat(ask("OPTIONS /pets/1", asks, "DELETE")).isEqualTo("[]");
    assertThat(ask("OPTIONS /calls/555", asks, "GET")).isEqualTo("[phone]");
    assertThat(ask("OPTIONS /pets/1", asks, "PUT")).isEqualTo("403");
    assertThat(send("POST /pets/1", FORM, "a=1&_method=delete")).isEqualTo("[]");
    assertThat(send("POST /pets/1", FORM, "a=1")).isEqualTo("403");
  }

  @Test
  void theContainersLimitsOnAFormStillHold() throws Exception {
    assertThat(send("POST /owners/7", FORM, "n=1" + "&m=".repeat(12_000), "Echo", "form"))
        .doesNotContain("[n, m]");
  }

  @Test
  void aFieldLabelsOnlyTheRequestsThatHaveIt() throws Exception {
    String change = "PATCH /owners/7";
    assertThat(send(change, JSON, "{\"pet\": \"Rex\", \"phone_home\": 1}")).isEqualTo("[]");
    assertThat(send(change, JSON, "\uFEFF{}")).isEqualTo("[]");
    assertThat(send(change, FORM + ";", "pet=Rex")).isEqualTo("[]");
    assertThat(ask("GET /owners?page=2", "Cookie", "offer=50%; who=zo%EB")).isEqualTo("[]");
    for (String json :
        List.of(
            "{\"home_phone\": 555}",
            "[{\"a\": {\"Home\\u0050hone\": 555}}]",
            "[{\"value\": 555, \"op\": \"add\", \"path\": \"/home-phone\"}]",
            "{\"query\": \"mutation {\\nhomePhone(to: 555) }\"}")) {
      assertThat(send(change, "application/merge-patch+json", json)).as(json).isEqualTo("[phone]");
    }
    assertThat(send("POST /owners/7", FORM, "owner%5Bhome%50hone%5D=555")).isEqualTo("[phone]");
    assertThat(ask("GET /owners?owner.homePhone=555")).isEqualTo("[phone]");
    assertThat(ask("GET /owners;homePhone=555")).isEqualTo("[phone]");
    assertThat(ask("GET /owners", "Home-Phone", "555")).isEqualTo("[phone]");
    assertThat(ask("GET /owners", "X-Home-Phone", "555")).isEqualTo("[phone]");
    assertThat(ask("GET /owners", "Cookie", "home_phone=555")).isEqualTo("[phone]");
    assertThat(ask("GET /owners", "Referer", "https://a/?homePhone=555")).isEqualTo("[phone]");
  }

  @Test
  void aBodyThatCannotBeReadMayHaveAnyField() throws Exception {
    String change = "PATCH /owners/7";
    String pet = "{\"pet\": 1}";
    for (String type : List.of("text/plain", "multipart/form-data; boundary=a", "no type")) {
      assertThat(send(change, type, pet)).as(type).isEqualTo("[phone]");
    }
    assertThat(send(change, JSON, "{'pet': 1}")).isEqualTo("[phone]");
    assertThat(send(change, JSON, pet + " ".repeat(1 << 20))).isEqualTo("[phone]");
    assertThat(send(change, JSON, pet, "Content-Encoding", "gzip")).isEqualTo("[phone]");
    assertThat(send(change, Web.lazily(1, i -> pet), "Content-Type", JSON)).isEqualTo("[phone]");
    assertThat(send(change, FORM + ";charset=UTF-16", "homePhone=555")).isEqualTo("[phone]");
    BodyPublisher wide = BodyPublishers.ofString("{\"homePhone\": 1}", UTF_16);
    assertThat(send(change, wide, "Content-Type", JSON)).isEqualTo("[phone]");
  }

  @Test
  void theApplicationStillGetsABodyThatWasSearched() throws Exception {
    assertThat(send("PUT /owners/7", JSON, "[\"zoë\"]", "Echo", "body")).isEqualTo("[][\"zoë\"]");
    assertThat(send("POST /owners/7", FORM, "n=a+b", "Echo", "body")).isEqualTo("[]n=a+b");
    assertThat(send("POST /owners/7?n=1", FORM, "n=zo%C3%AB&m=&n=a+b", "Echo", "form"))
        .isEqualTo("[][n, m][1, zoë, a b]");
    assertThat(send("PUT /owners/7", JSON, "{broken", "Echo", "body")).isEqualTo("[phone]{broken");
  }

  @Test
  void aCallerWithACertificateHasItsOwnSourceAndThoseThatMatch() throws Exception {
    server = web.full(service.credentials(), new MeshFilter(service)::register, this::handle);
    client = Web.raw(mesh.credentials(Role.PLAIN, "crm"));
    assertThat(ask("GET /v2/owners")).isEqualTo("[]");
    assertThat(client.send(HttpRequest.newBuilder(server).build(), BodyHandlers.discarding()))
        .extracting(HttpResponse::version)
        .isEqualTo(HttpClient.Version.HTTP_2);
    assertThat(ask("POST /owners")).isEqualTo("[phone]");
    assertThat(send("PUT /v2/owners", JSON, "{\"homePhone\": 1}")).isEqualTo("[phone]");
    assertThat(send("PUT /v2/owners", Web.lazily(1, i -> "{}"), "Content-Type", JSON))
        .isEqualTo("[phone]");
  }

  @Test
  void whatAGatewayPassesOnAsPublicGainsTheSourcesOfTheServiceBehindIt() throws Exception {
    server = web.guarded(service, this::handle);
    Enforcer gateway = mesh.enforcer("gateway");
    client = WebFixture.client(gateway, "web", server);
    try (Scope request = gateway.enter("proxied")) {
      assertThat(send("PUT /v2/owners", JSON, "{\"pet\": 1}", "Echo", "body"))
          .isEqualTo("[]{\"pet\": 1}");
      assertThat(send("PUT /v2/owners", JSON, "{\"homePhone\": 1}")).isEqualTo("[phone]");
    }
    try (Scope request = gateway.enter("proxied")) {
      assertThat(send("PUT /v2", Web.lazily(2, i -> "[]"), "Content-Type", JSON, "Echo", "body"))
          .isEqualTo("[phone][][]");
    }
  }

  @Test
  void theInputIsOfTheMemberWhomTheCallerNames() throws Exception {
    mesh.apply(
        POLICY.formatted("carrier: true")
            + "consent: {ads: opt_out}\nsubjects: {browser: X-Member}");
    mesh.withdraw(7, "ads");
    assertThat(ask("PUT /owners/7/name", "Try-Ads", "1", "X-Member", "7")).isEqualTo("false");
    assertThat(ask("PUT /owners/8/name", "Try-Ads", "1", "X-Member", "8")).isEqualTo("true");
    assertThat(ask("PUT /owners/8/name", "Try-Ads", "1")).isEqualTo("false");
  }

  private String ask(String line, String... headers) throws Exception {
    return send(line, BodyPublishers.noBody(), headers);
  }

  private String send(String line, String type, String body, String... headers) throws Exception {
    return send(
        request(line, BodyPublishers.ofString(body, UTF_8), headers).header("Content-Type", type));
  }

  private String send(String line, BodyPublisher body, String... headers) throws Exception {
    return send(request(line, body, headers));
  }

  private HttpRequest.Builder request(String line, BodyPublisher body, String... headers) {
    int space = line.indexOf(' ');
    var request =
        HttpRequest.newBuilder(URI.create(server + line.substring(space + 2)))
            .method(line.substring(0, space), body);
    return headers.length == 0 ? request : request.headers(headers);
  }

  private String send(HttpRequest.Builder request) throws Exception {
    HttpResponse<String> reply = client.send(request.build(), BodyHandlers.ofString());
    return reply.statusCode() == 200 ? reply.body() : String.valueOf(reply.statusCode());
  }
}
