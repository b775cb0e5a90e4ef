package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.WebServer;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfilteredServletsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        web: {kind: service, carrier: true}
        browser: {kind: sink, purposes: [matchmaking]}
        "net:127.0.0.1:*": {kind: sink, purposes: [matchmaking], stateless: true}
      sources:
        browser: []
        route:/**: []
        faith: [religion]
      """;

  @Test
  void aContainerWithoutTheFilterRepliesOnlyUntilTheProcessHoldsData(@TempDir Path dir)
      throws Exception {
    try (TestMesh mesh = TestMesh.start(POLICY);
        Exits exits = Exits.guard(mesh.enforcer("web").gate());
        Web web = new Web(dir)) {
      Enforcer enforcer = mesh.enforcer("web");
      WebServer.Handler faith =
          (in, out) -> {
            try (Scope request = enforcer.enter("faith")) {
              out.getWriter().print("quaker");
            }
          };
      assertThat(get(web.outside((in, out) -> out.getWriter().print("up")))).endsWith("up");
      assertThat(get(web.outside(faith))).isEmpty();
      URI filtered = web.start(null, MeshFilter.atEdge(enforcer, "browser")::register, faith);
      assertThat(get(filtered)).contains("quaker");
      assertThat(get(web.outside(faith))).isEmpty();
    }
  }

  private static String get(URI site) throws IOException {
    try (Socket caller = new Socket(site.getHost(), site.getPort())) {
      caller.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      return new String(caller.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
