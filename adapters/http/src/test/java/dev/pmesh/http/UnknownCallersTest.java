package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.WebServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Guarded callers whose certificate does not reach the filter, or is trusted no more. */
class UnknownCallersTest extends WebFixture {
  private final WebServer.Handler faith = (in, out) -> out.getWriter().print(readFaith());

  @BeforeEach
  void openTheEdge() {
    listTheHomePage();
  }

  @Test
  void behindAProxyABrowserIsServedAndAGuardedCallerIsNot() throws Exception {
    URI edge = web.start(null, MeshFilter.atEdge(profiles, "legacy")::register, faith);
    assertThat(Web.get(HttpClient.newHttpClient(), edge).body()).isEqualTo("pastafarian");
    try (Scope scope = ads.enter("entry")) {
      HttpResponse<String> reply =
          Web.get(MeshHttpClient.newBuilder(ads).outside("banner", edge).build(), edge);
      assertThat(reply.body()).isEmpty();
      assertThat(reply.statusCode()).isEqualTo(503);
      assertThat(reply.headers().firstValue("Pmesh-Refused")).hasValue("UNTRACEABLE");
    }
  }

  @Test
  void aCallerRefusesTheEdgeBehindAProxyThatDropsItsMark() throws Exception {
    AtomicInteger delivered = new AtomicInteger();
    URI edge = web.start(null, MeshFilter.atEdge(profiles, "legacy")::register, faith);
    URI proxy =
        web.outside(
            (in, out) -> {
              delivered.incrementAndGet();
              HttpResponse<String> reply =
                  HttpClient.newHttpClient()
                      .sendAsync(
                          HttpRequest.newBuilder(edge).build(),
                          HttpResponse.BodyHandlers.ofString())
                      .join();
              reply.headers().map().forEach((name, values) -> out.setHeader(name, values.get(0)));
              out.getWriter().print(reply.body());
            });
    assertThat(Web.get(HttpClient.newHttpClient(), proxy).body()).isEqualTo("pastafarian");
    HttpClient guarded = MeshHttpClient.newBuilder(ads).outside("banner", proxy).build();
    for (int i = 0; i < 2; i++) {
      try (Scope scope = ads.enter("entry")) {
        assertThatThrownBy(() -> Web.get(guarded, proxy))
            .isInstanceOf(RefusedException.class)
            .hasMessageContaining("proxy");
      }
    }
    assertThat(delivered).hasValue(2);
  }

  @Test
  void aLabelIsNotReplacedByTheBrowsersSource() throws Exception {
    URI edge = web.start(null, MeshFilter.atEdge(profiles, "legacy")::register, faith);
    var passedOn =
        HttpRequest.newBuilder(edge)
            .header(
                "Pmesh-Label",
                new MeshHeaders("matchmaking", "profiles", "GET", "/")
                    .seal(MeshHeaders.Direction.REQUEST, religion, false))
            .build();
    assertThat(
            HttpClient.newHttpClient()
                .send(passedOn, HttpResponse.BodyHandlers.discarding())
                .statusCode())
        .isEqualTo(503);
  }

  @ParameterizedTest
  @EnumSource
  void aConnectionUnderAFormerAuthorityIsClosedAndTheNextIsServed(
      HttpClient.Version version, @TempDir Path dir) throws Exception {
    Credentials caller = matchmaking.credentials();
    Credentials present = copy(caller, dir.resolve("present"));
    Credentials former =
        Authority.open(dir.resolve("authority")).issue(caller.identity(), dir.resolve("former"));
    Credentials container = copy(profiles.credentials(), dir.resolve("container"));
    Files.write(container.caFile(), Files.readAllBytes(former.caFile()), StandardOpenOption.APPEND);
    Files.copy(container.caFile(), former.caFile(), StandardCopyOption.REPLACE_EXISTING);
    URI uri =
        web.full(Credentials.load(container.dir()), new MeshFilter(profiles)::register, faith);
    HttpClient client =
        MeshHttpClient.newBuilder(matchmaking)
            .settings(it -> it.version(version))
            .service("profiles", uri)
            .build();

    replace(caller, former);
    try (Scope scope = matchmaking.enter("entry")) {
      assertThatThrownBy(() -> Web.get(client, uri)).isInstanceOf(IOException.class);
    }
    replace(caller, present);
    try (Scope scope = matchmaking.enter("entry")) {
      assertThat(Web.get(client, uri).body()).isEqualTo("pastafarian");
    }
    assertThat(mesh.audit()).isEmpty();
  }

  @Test
  void aRevokedCallerIsTurnedAwayOnTheConnectionThatItHas() throws Exception {
    Credentials stolen = mesh.credentials(Role.PLAIN, "legacy");
    HttpClient thief = Web.raw(stolen);
    URI uri = web.guarded(profiles, (in, out) -> out.getWriter().print("hello"));
    assertThat(Web.get(thief, uri).body()).isEqualTo("hello");

    Revoked.obey(RevocationLists.of(stolen.certificate()));

    assertThatThrownBy(() -> Web.get(thief, uri)).isInstanceOf(IOException.class);
    try (Scope scope = matchmaking.enter("entry")) {
      HttpClient honest = MeshHttpClient.newBuilder(matchmaking).service("profiles", uri).build();
      assertThat(Web.get(honest, uri).body()).isEqualTo("hello");
    }
  }

  private static void replace(Credentials inUse, Credentials next) throws IOException {
    copy(next, inUse.dir());
    await().until(() -> certificate(inUse).equals(certificate(next)));
  }

  private static Object certificate(Credentials credentials) {
    var keys = credentials.keyManager();
    return keys.getCertificateChain(keys.chooseServerAlias("", null, null))[0];
  }

  private static Credentials copy(Credentials from, Path to) throws IOException {
    Files.createDirectories(to);
    for (Path file : List.of(from.caFile(), from.certFile(), from.keyFile())) {
      Files.copy(file, to.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
    return Credentials.load(to);
  }

  @Test
  void aProxyThatPassesOnlyWellKnownHeadersHidesNoGuardedCaller() throws Exception {
    URI edge = web.start(null, MeshFilter.atEdge(profiles, "legacy")::register, faith);
    URI proxy =
        web.outside(
            (in, out) -> {
              var known =
                  HttpRequest.newBuilder(edge).header("User-Agent", in.getHeader("User-Agent"));
              HttpResponse<String> reply =
                  HttpClient.newHttpClient()
                      .sendAsync(known.build(), HttpResponse.BodyHandlers.ofString())
                      .join();
              out.getWriter().print(reply.statusCode() + " " + reply.body());
            });
    assertThat(Web.get(HttpClient.newHttpClient(), proxy).body()).isEqualTo("200 pastafarian");
    HttpClient guarded = MeshHttpClient.newBuilder(ads).outside("banner", proxy).build();
    try (Scope scope = ads.enter("entry")) {
      assertThat(Web.get(guarded, proxy).body()).isEqualTo("503 ");
      var named = HttpRequest.newBuilder(proxy).header("User-Agent", "ads/2").build();
      assertThat(guarded.send(named, HttpResponse.BodyHandlers.ofString()).body())
          .isEqualTo("503 ");
    }
  }

  @Test
  void aPlainPeerWithACertificateMayPassAGuardedClientsUserAgentOn() throws Exception {
    URI uri = web.guarded(profiles, (in, out) -> out.getWriter().print("hello"));
    var request = HttpRequest.newBuilder(uri).header("User-Agent", "ads/2 pmesh/1").build();
    HttpClient legacy = Web.raw(mesh.credentials(Role.PLAIN, "legacy"));
    assertThat(legacy.send(request, HttpResponse.BodyHandlers.ofString()).body())
        .isEqualTo("hello");
  }

  @Test
  void aRequestThatTomcatRejectsIsNoBlock() throws Exception {
    URI uri = web.guarded(profiles, faith);
    HttpClient client = MeshHttpClient.newBuilder(matchmaking).service("profiles", uri).build();
    try (Scope scope = matchmaking.enter("entry")) {
      var crowded = HttpRequest.newBuilder(uri).header("Cookie", "c".repeat(9000)).build();
      assertThat(client.send(crowded, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(400);
      HttpResponse<String> reply = Web.get(client, uri.resolve("/a%00"));
      assertThat(reply.statusCode()).isEqualTo(400);
      assertThat(reply.body()).isEmpty();
      assertThat(Web.get(client, uri).body()).isEqualTo("pastafarian");
    }
    assertThat(mesh.audit()).isEmpty();
  }

  @Test
  void aProxyThatPassesNoHeaderEitherWay() throws Exception {
    URI edge = web.start(null, MeshFilter.atEdge(profiles, "legacy")::register, faith);
    URI proxy =
        web.outside((in, out) -> out.getWriter().print(Resources.toString(edge.toURL(), UTF_8)));
    assertThat(Web.get(HttpClient.newHttpClient(), proxy).body()).isEqualTo("pastafarian");
    HttpClient guarded = MeshHttpClient.newBuilder(ads).outside("banner", proxy).build();
    try (Scope scope = ads.enter("entry")) {
      Throwable refusal = catchThrowable(() -> Web.get(guarded, proxy));
      ExpectedFailure.of("proxy-hides-enforcers", () -> assertThat(refusal).isNotNull());
    }
  }
}
