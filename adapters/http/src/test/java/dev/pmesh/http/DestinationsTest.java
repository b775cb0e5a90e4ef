package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshHeaders.Direction;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.contract.Mutations;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

/** Who is at the other end, and where a redirect may lead. */
class DestinationsTest extends WebFixture {
  private final List<String> received = new CopyOnWriteArrayList<>();

  private void collect(HttpServletRequest in, HttpServletResponse out) throws IOException {
    received.add(in.getMethod() + " " + Web.body(in) + " " + in.getHeader("Authorization"));
  }

  private HttpResponse<String> redirected(int status, String to, URI target) throws Exception {
    URI first = web.guarded(matchmaking, (in, out) -> out.sendRedirect(target.toString(), status));
    MeshHttpClient.Routes routes =
        MeshHttpClient.newBuilder(profiles).followRedirects().service("matchmaking", first);
    HttpRequest request =
        HttpRequest.newBuilder(first)
            .header("Authorization", "secret")
            .POST(BodyPublishers.ofString("faith"))
            .build();
    try (Scope scope = profiles.enter("entry", religion)) {
      return (to == null ? routes : routes.service(to, target))
          .build()
          .send(request, BodyHandlers.ofString());
    }
  }

  @Test
  void aRedirectToAdsIsBlockedBeforeAnythingIsSent() throws Exception {
    URI target = web.start(ads.credentials(), none -> {}, this::collect);
    assertThatThrownBy(() -> redirected(307, "ads", target)).isInstanceOf(BlockedException.class);
    assertThatThrownBy(() -> redirected(307, null, target)).isInstanceOf(BlockedException.class);
    assertThat(received).isEmpty();
  }

  @Test
  void anAllowedRedirectIsFollowedWithoutTheCredentials() throws Exception {
    URI target = web.guarded(matchmaking, this::collect);
    assertThat(redirected(308, "matchmaking", target).statusCode()).isEqualTo(200);
    assertThat(redirected(303, "matchmaking", target).statusCode()).isEqualTo(200);
    assertThat(received).containsExactly("POST faith null", "GET  null");
  }

  @Test
  void theBuildersOwnPolicyForRedirectsApplies() throws Exception {
    URI clear = web.outside(this::collect);
    URI secure =
        web.guarded(
            profiles,
            (in, out) ->
                out.sendRedirect(in.getRequestURI().equals("/") ? "/next" : clear.toString()));
    MeshHttpClient client =
        MeshHttpClient.newBuilder(ads)
            .settings(it -> it.followRedirects(HttpClient.Redirect.NORMAL))
            .service("profiles", secure)
            .outside("banner", clear)
            .build();
    try (Scope scope = ads.enter("entry")) {
      assertThat(Web.get(client, secure).uri()).hasPath("/next");
      assertThat(received).isEmpty();
      assertThat(Web.get(client.withRedirects(HttpClient.Redirect.ALWAYS), secure).uri())
          .isEqualTo(clear);
    }
  }

  @Test
  void aTlsContextThatWouldNotBeUsedIsRefusedByName() throws Exception {
    SSLContext own = SSLContext.getDefault();
    URI uri = URI.create("https://127.0.0.1:1");
    assertThatThrownBy(
            () ->
                MeshHttpClient.newBuilder(ads)
                    .settings(it -> it.sslContext(own))
                    .service("profiles", uri)
                    .build())
        .hasMessageContaining("sslContext");
    assertThat(
            MeshHttpClient.newBuilder(ads)
                .settings(it -> it.sslContext(own))
                .outside("banner", uri)
                .build()
                .sslContext())
        .isSameAs(own);
  }

  @Test
  void aLoopOfRedirectsEnds() throws Exception {
    URI uri = web.guarded(profiles, (in, out) -> out.sendRedirect("/again"));
    HttpClient client =
        MeshHttpClient.newBuilder(ads).followRedirects().service("profiles", uri).build();
    try (Scope scope = ads.enter("entry")) {
      assertThat(Web.get(client, uri).statusCode()).isEqualTo(302);
    }
  }

  @Test
  void anAddressThatAnotherServiceHasTakenGetsNothing() throws Exception {
    URI uri = web.start(ads.credentials(), none -> {}, this::collect);
    try (Scope scope = profiles.enter("entry", religion)) {
      assertThatThrownBy(() -> Web.post(client(profiles, "matchmaking", uri), uri, "faith"))
          .isInstanceOf(IOException.class);
    }
    assertThat(received).isEmpty();
  }

  @Test
  void eachConnectionKeepsItsOwnCaller() throws Exception {
    URI uri = web.guarded(profiles, (in, out) -> out.getWriter().print(readFaith()));
    HttpClient legacy = plain("legacy");
    HttpClient banner = plain("banner");
    for (int round = 0; round < 3; round++) {
      assertThat(Web.get(legacy, uri).statusCode()).isEqualTo(200);
      assertThat(Web.get(banner, uri).statusCode()).isEqualTo(403);
    }
  }

  @Test
  void aCallerWithoutACertificateOfTheMeshIsTurnedAway() throws Exception {
    assertThat(Web.get(HttpClient.newHttpClient(), edge(new MeshFilter(profiles))).statusCode())
        .isEqualTo(401);
    try (TestMesh other = TestMesh.start("{purposes: [], categories: {}, destinations: {}}")) {
      URI uri =
          web.start(
              other.credentials(Role.SERVICE, "profiles"),
              new MeshFilter(profiles)::register,
              this::collect);
      assertThat(Web.get(Web.raw(other.credentials(Role.PLAIN, "legacy")), uri).statusCode())
          .isEqualTo(401);
    }
    assertThat(received).isEmpty();
  }

  @Test
  void atTheEdgeThePublicIsASourceAndASink() throws Exception {
    listTheHomePage();
    HttpClient browser = HttpClient.newHttpClient();
    URI open = edge(MeshFilter.atEdge(profiles, "legacy"));
    for (int visit = 0; visit < 2; visit++) {
      assertThat(Web.get(browser, open).body()).isEqualTo("[segment] pastafarian");
    }
    assertThat(Web.get(browser, edge(MeshFilter.atEdge(profiles, "banner"))).statusCode())
        .isEqualTo(403);
    assertThat(Web.get(browser, edge(MeshFilter.atEdge(profiles, "stranger"))).statusCode())
        .isEqualTo(403);
  }

  private URI edge(MeshFilter filter) throws Exception {
    return web.start(
        null,
        filter::register,
        (in, out) ->
            out.getWriter()
                .print(mesh.policy().categories(Zone.current().label()) + " " + readFaith()));
  }

  @Test
  void aPlainServersResponseHasItsSource() throws Exception {
    URI uri = web.start(mesh.credentials(Role.PLAIN, "legacy"), none -> {}, this::collect);
    try (Scope scope = profiles.enter("entry", religion)) {
      Web.post(MeshHttpClient.newBuilder(profiles).plain("legacy", uri).build(), uri, "faith");
      assertThat(scope.zone().label()).isEqualTo(mesh.label("religion", "segment"));
    }
    assertThat(received).containsExactly("POST faith null");
  }

  @Test
  void anOutsideServerGivesBackTheLabelOfAllThatAnyServiceSentIt() throws Exception {
    URI model = web.outside(this::collect);
    HttpClient reader = MeshHttpClient.newBuilder(ads).outside("legacy", model).build();
    try (Scope scope = ads.enter("entry")) {
      assertThat(Web.get(reader, model).statusCode()).isEqualTo(200);
    }
    try (Scope scope = profiles.enter("entry", religion)) {
      Web.post(
          MeshHttpClient.newBuilder(profiles).outside("legacy", model).build(), model, "faith");
    }
    try (Scope scope = ads.enter("entry")) {
      assertThatThrownBy(() -> Web.get(reader, model)).isInstanceOf(BlockedException.class);
    }
  }

  @Test
  void aCallbackRunsInTheZoneThatRegisteredIt() throws Exception {
    URI uri = web.guarded(profiles, (in, out) -> out.getWriter().print(readFaith()));
    try (Scope scope = matchmaking.enter("entry")) {
      Future<Label> seen =
          client(matchmaking, "profiles", uri)
              .sendAsync(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString())
              .thenApply(response -> Zone.current().label());
      assertThat(seen.get()).isEqualTo(religion);
    }
  }

  @Test
  void noChangeToAHeaderGivesAnotherLabel() {
    MeshHeaders headers = new MeshHeaders("ads", "profiles", "GET", "/");
    byte[] sealed = headers.seal(Direction.REQUEST, religion, false).getBytes(UTF_8);
    SplittableRandom random = new SplittableRandom(4);
    for (int round = 0; round < 100_000; round++) {
      List<String> changed = List.of(new String(Mutations.mutate(sealed, random), UTF_8));
      // Base64 has spare bits, so some changes leave the bytes as they were.
      assertThat(Mutations.labelOrNull(() -> headers.open(Direction.REQUEST, changed, null)))
          .isIn(null, religion);
    }
  }
}
