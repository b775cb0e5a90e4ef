package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Gate;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class EdgeMembersTest extends WebFixture {
  @Test
  void aRequestAtTheEdgeIsOfTheOneMemberThatItsHeaderNames() throws Exception {
    listTheHomePage();
    askConsentToAds("{legacy: X-Member}");
    mesh.withdraw(7, "ads");
    Gate gate = profiles.gate();
    URI edge =
        web.start(
            null,
            MeshFilter.atEdge(profiles, "legacy")::register,
            (in, out) ->
                out.getWriter().print(gate.trySend(gate.zone(), gate.target("ads")) == null));

    assertThat(reachesAds(edge, "8")).isTrue();
    assertThat(reachesAds(edge, "7")).isFalse();
    assertThat(reachesAds(edge)).isFalse();
    assertThat(reachesAds(edge, "8", "7")).isFalse();
    mesh.withdraw("zoé", "ads");
    for (String mangled : List.of("zoé", "zo%C3%A9", "zoe\u0301", "7, 7", "undefined")) {
      assertThat(reachesAds(edge, mangled)).as(mangled).isFalse();
    }
    assertThat(reachesAds(edge, "zoë")).isTrue();
    assertThat(reachesAds(edge, "8")).isTrue();
  }

  private static boolean reachesAds(URI edge, String... members) throws Exception {
    // The JDK's client sends only ASCII in a header.
    var request = new StringBuilder("GET / HTTP/1.0\r\n");
    for (String member : members) {
      request.append("x-member: ").append(member).append("\r\n");
    }
    try (Socket socket = new Socket(edge.getHost(), edge.getPort())) {
      socket.getOutputStream().write((request + "\r\n").getBytes(UTF_8));
      String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(reply).startsWith("HTTP/1.1 200").containsPattern("(true|false)$");
      return reply.endsWith("true");
    }
  }
}
