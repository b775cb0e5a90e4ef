package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.apache.catalina.Context;
import org.apache.catalina.startup.Tomcat;
import org.apache.catalina.valves.AccessLogValve;
import org.apache.juli.logging.LogFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessLogsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        web: {kind: service, carrier: true}
        browser: {kind: sink, purposes: [matchmaking]}
        "net:127.0.0.1:*": {kind: sink, purposes: [matchmaking]}
        "log:web": {kind: sink, purposes: [%s]}
      sources:
        browser: []
        route:/**: []
      """;

  @ParameterizedTest
  @ValueSource(strings = {"matchmaking", "ads"})
  void aLineIsCheckedUnderItsRequestsLabel(String purpose, @TempDir Path dir) throws Exception {
    try (TestMesh mesh = TestMesh.start(POLICY.formatted(purpose));
        Exits exits = Exits.guard(mesh.enforcer("web").gate())) {
      Tomcat tomcat = start(mesh, dir);
      try {
        URI site = URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort());
        Web.get(HttpClient.newHttpClient(), site.resolve("/home"));
        Web.get(HttpClient.newHttpClient(), site.resolve("/faith"));
        Path log = dir.resolve("access_log");
        await().until(() -> Files.readAllLines(log).size() == 2);
        assertThat(Files.readString(log))
            .contains("/home -")
            .contains(purpose.equals("ads") ? "(message withheld) [request" : "/faith quaker");
      } finally {
        tomcat.stop();
        tomcat.destroy();
      }
    }
  }

  @Test
  void aRequestThatIsNotAdmittedIsInNoLog(@TempDir Path dir) throws Exception {
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    StreamHandler handler = new StreamHandler(messages, new SimpleFormatter());
    Logger coyote = Logger.getLogger("org.apache.coyote");
    coyote.addHandler(handler);
    try (TestMesh mesh = TestMesh.start(POLICY.formatted("ads"))) {
      Tomcat tomcat = start(mesh, dir);
      try {
        URI site = URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort());
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        Web.get(client, site.resolve("/home"));
        assertThat(Web.get(client, site.resolve("/quaker?a[b]=quaker")).statusCode())
            .isEqualTo(400);
        assertThat(Web.get(client, site.resolve("/quaker%2Fann")).statusCode()).isEqualTo(400);
        mesh.apply(
            POLICY
                .formatted("ads")
                .replace("browser: []", "browser: [religion]")
                .replace("carrier: true", "purposes: [ads]"));
        assertThat(Web.get(client, site.resolve("/quaker")).statusCode()).isEqualTo(403);
        Path log = dir.resolve("access_log");
        await().until(() -> Files.readAllLines(log).size() == 4);
        assertThat(Files.readString(log))
            .contains("/home -", "status 400", "status 403")
            .doesNotContain("quaker");
        LogFactory.getLog("org.apache.coyote").warn("outside any request");
        handler.flush();
        assertThat(messages.toString(UTF_8))
            .contains("outside any request", "IllegalArgumentException", "parseRequestLine")
            .doesNotContain("quaker");
      } finally {
        tomcat.stop();
        tomcat.destroy();
      }
    } finally {
      coyote.removeHandler(handler);
    }
  }

  private static Tomcat start(TestMesh mesh, Path dir) throws Exception {
    System.setProperty("catalina.home", dir.toString());
    Tomcat tomcat = new Tomcat();
    tomcat.setBaseDir(dir.toString());
    tomcat.setSilent(true);
    tomcat.setPort(0);
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    AccessLogValve valve = new AccessLogValve();
    valve.setDirectory(dir.toString());
    valve.setRotatable(false);
    valve.setBuffered(false);
    valve.setPattern("%U %{faith}r");
    tomcat.getHost().getPipeline().addValve(valve);
    Context context = tomcat.addContext("", null);
    context.addServletContainerInitializer(
        (classes, servlets) -> {
          MeshFilter.atEdge(mesh.enforcer("web"), "browser").register(servlets);
          servlets.addServlet("page", new Page(mesh.label("religion"))).addMapping("/*");
        },
        null);
    tomcat.start();
    return tomcat;
  }

  private static final class Page extends HttpServlet {
    private final transient Label religion;

    Page(Label religion) {
      this.religion = religion;
    }

    @Override
    protected void doGet(HttpServletRequest request, HttpServletResponse response) {
      if (request.getRequestURI().equals("/faith")) {
        Zone.current().join(religion, "members");
        request.setAttribute("faith", "quaker");
      }
    }
  }
}
