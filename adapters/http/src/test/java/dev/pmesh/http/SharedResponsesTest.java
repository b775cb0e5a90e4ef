package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One request makes a call, and another reads the response. */
class SharedResponsesTest extends WebFixture {
  private final CompletableFuture<Void> mayAnswer = new CompletableFuture<>();
  private HttpClient client;
  private HttpRequest request;

  @BeforeEach
  void serve() throws Exception {
    URI uri =
        web.guarded(
            matchmaking,
            (in, out) -> {
              out.flushBuffer();
              mayAnswer.join();
              out.getWriter().print(readFaith());
            });
    client = client(profiles, "matchmaking", uri);
    request = HttpRequest.newBuilder(uri).build();
  }

  private void assertHoldsReligion(String value) throws Exception {
    URI allowed = web.guarded(matchmaking, (in, out) -> out.getWriter().print(Web.body(in)));
    URI forbidden = web.guarded(ads, (in, out) -> {});
    assertThatThrownBy(() -> Web.post(client(profiles, "ads", forbidden), forbidden, value))
        .isInstanceOf(BlockedException.class);
    assertThat(Web.post(client(profiles, "matchmaking", allowed), allowed, value).body())
        .isEqualTo("pastafarian");
  }

  @Test
  void aFutureAndItsStagesRaiseTheRequestThatTakesThem() throws Exception {
    CompletableFuture<String> shared;
    try (Scope first = profiles.enter("entry")) {
      shared = client.sendAsync(request, BodyHandlers.ofString()).thenApply(HttpResponse::body);
    }
    mayAnswer.complete(null);
    try (Scope second = profiles.enter("entry")) {
      assertHoldsReligion(shared.join());
    }
  }

  @Test
  void aResponseInAPlainFutureRaisesItsReader() throws Exception {
    CompletableFuture<HttpResponse<String>> cache = new CompletableFuture<>();
    mayAnswer.complete(null);
    try (Scope first = profiles.enter("entry")) {
      cache.complete(client.send(request, BodyHandlers.ofString()));
    }
    try (Scope second = profiles.enter("entry")) {
      assertHoldsReligion(cache.join().body());
    }
  }

  @Test
  void aStreamedBodyRaisesItsReaderAsItComes() throws Exception {
    CompletableFuture<HttpResponse<InputStream>> shared;
    try (Scope first = profiles.enter("entry")) {
      shared = client.sendAsync(request, BodyHandlers.ofInputStream());
    }
    try (Scope second = profiles.enter("entry");
        InputStream body = shared.join().body()) {
      assertThat(second.zone().label()).isEqualTo(Label.PUBLIC);
      mayAnswer.complete(null);
      assertHoldsReligion(new String(body.readAllBytes(), UTF_8));
    }
  }

  @Test
  void aResponseThatIsReadInADeclassificationDoesNotUndoIt() throws Exception {
    mayAnswer.complete(null);
    try (Scope scope = profiles.enter("entry")) {
      HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
      assertThat(profiles.declassify("coarsen", () -> response.body().length()).label())
          .isEqualTo(mesh.label("segment"));
    }
  }
}
