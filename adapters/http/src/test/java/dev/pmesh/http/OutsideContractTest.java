package dev.pmesh.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.TransferContract;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublisher;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers outside the mesh, as plain exits. */
class OutsideContractTest extends TransferContract {
  /** Far more than the sockets between the two hold. */
  private static final String PADDING = " ".repeat(32 << 20);

  @TempDir Path dir;

  private volatile Step beforeReading = () -> {};
  private Receivers receivers;

  @Override
  protected String moreSources() {
    return "matchmaking: []\nranker: []\nads: []";
  }

  @Override
  protected void start() throws Exception {
    receivers = new Receivers(dir, sender);
    for (String name : RECEIVERS) {
      receivers.outside(
          name, receivers.web.outside((request, response) -> receive(name, request, response)));
    }
  }

  private void receive(String name, HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    assertThat(Collections.list(request.getHeaderNames()))
        .filteredOn(MeshHeaders::isOurs)
        .allMatch(MeshHeaders.CLIENT::equalsIgnoreCase);
    if (!request.getRequestURI().equals("/")) {
      beforeReading.runUnchecked();
    }
    String body = Web.body(request).strip();
    if (request.getQueryString() != null) {
      response.sendRedirect(receivers.uri(request.getQueryString()).toString(), 307);
    } else {
      arrived(name, body);
    }
  }

  @Override
  protected void stop() {
    receivers.close();
  }

  @Override
  protected void transfer(String to, String payload) throws Exception {
    receivers.deliver(to, payload);
  }

  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    beforeReading = meanwhile;
    Web.post(receivers.client(), receivers.uri(to).resolve("slow"), PADDING + payload);
  }

  @Override
  protected void transferWithRetry(String to, String payload, Step between) throws Exception {
    beforeReading = between;
    Web.post(receivers.client(), receivers.uri(MATCHMAKING).resolve("elsewhere?" + to), payload);
  }

  @Test
  void oneOriginHasOneMarkUnderTwoSinksNames() throws Exception {
    URI uri = receivers.uri(MATCHMAKING);
    try (Scope scope = sender.enter("entry", mesh.label("religion"))) {
      Web.post(receivers.client(), uri, "faith");
    }
    URI other = receivers.uri(ADS);
    HttpClient renamed = MeshHttpClient.newBuilder(sender).outside(ADS, uri, other).build();
    try (Scope scope = sender.enter("entry")) {
      Web.post(renamed, other, "weather");
      assertThat(mesh.policy().categories(scope.zone().label())).isEmpty();
      Web.post(renamed, uri, "weather");
      assertThat(mesh.policy().categories(scope.zone().label())).containsExactly("religion");
    }
  }

  @Test
  void anObserverReachesAnUndeclaredOriginAndTakesItsAnswerForAnything() throws Exception {
    observe(SENDER);
    HttpClient client = MeshHttpClient.newBuilder(sender).build();
    URI uri = receivers.uri(ADS);
    try (Scope scope = sender.enter("entry")) {
      Web.post(client, uri, "weather");
      assertThat(scope.zone().label()).isEqualTo(mesh.policy().anything());
      Web.post(client, uri, "faith");
      awaitArrival(ADS, "faith");
      assertThat(observations())
          .contains(
              List.of("net:" + uri.getAuthority(), "unknown-destination"),
              List.of(SENDER, "no source"));

      tighten();
      assertThat(catchThrowable(() -> Web.post(client, uri, "later")))
          .isInstanceOf(BlockedException.class);
    }
  }

  @Test
  void aBodyThatBecomesForbiddenHalfwayStopsThere() throws Exception {
    for (String to : List.of(ADS, MATCHMAKING)) {
      try (Scope scope = sender.enter("entry")) {
        BodyPublisher body =
            Web.lazily(
                2,
                piece -> {
                  Zone.current().join(piece == 0 ? Label.PUBLIC : religion(), "table");
                  return piece == 0 ? " " : "faith";
                });
        Throwable failure =
            catchThrowable(() -> Web.post(receivers.client(), receivers.uri(to), body));
        assertThat(failure instanceof BlockedException).isEqualTo(to.equals(ADS));
      }
    }
    awaitArrival(MATCHMAKING, "faith");
    assertNoArrival(ADS, "faith");
  }
}
