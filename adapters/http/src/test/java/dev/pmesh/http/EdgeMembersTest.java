package dev.pmesh.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Gate;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class EdgeMembersTest extends WebFixture {
  @Test
  void aRequestAtTheEdgeIsOfTheOneMemberThatItsHeaderNames() throws Exception {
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
    assertThat(reachesAds(edge, "8")).isTrue();
  }

  private static boolean reachesAds(URI edge, String... members) throws Exception {
    HttpRequest.Builder request = HttpRequest.newBuilder(edge);
    for (String member : members) {
      request.header("x-member", member);
    }
    var reply =
        HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(reply.statusCode()).isEqualTo(200);
    return Boolean.parseBoolean(reply.body());
  }
}
