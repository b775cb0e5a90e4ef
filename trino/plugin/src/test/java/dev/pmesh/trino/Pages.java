package dev.pmesh.trino;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** A query on Trino's HTTP protocol, whose pages are asked for one at a time. */
final class Pages {
  private final HttpClient http;
  private JsonNode page;

  Pages(Mesh mesh, String client, String sql) throws IOException, InterruptedException {
    http = client(mesh.credentials(client));
    page =
        parse(
            http.send(
                HttpRequest.newBuilder(URI.create("https://" + mesh.address() + "/v1/statement"))
                    .POST(HttpRequest.BodyPublishers.ofString(sql))
                    .build(),
                HttpResponse.BodyHandlers.ofString()));
  }

  static HttpClient client(Credentials credentials) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .sslContext(credentials.sslContext(anyone -> true))
        .build();
  }

  private static JsonNode parse(HttpResponse<String> reply) throws IOException {
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    return Mesh.JSON.readTree(reply.body());
  }

  URI next() {
    return URI.create(page.get("nextUri").asText());
  }

  JsonNode get(URI uri) throws IOException, InterruptedException {
    return parse(
        http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString()));
  }

  void cancel() throws IOException, InterruptedException {
    assertThat(
            http.send(
                    HttpRequest.newBuilder(next()).DELETE().build(),
                    HttpResponse.BodyHandlers.discarding())
                .statusCode())
        .isEqualTo(204);
  }

  JsonNode advance() throws IOException, InterruptedException {
    page = get(next());
    return page;
  }

  /** Goes on to the first page with rows, and gives the address at which it can be had again. */
  @CanIgnoreReturnValue
  URI untilRows() throws IOException, InterruptedException {
    while (true) {
      URI asked = next();
      assertThat(advance().has("error")).as("%s", page.get("error")).isFalse();
      if (page.has("data")) {
        return asked;
      }
    }
  }

  /** Asserts that no more rows come, and gives the error. */
  String untilError() throws IOException, InterruptedException {
    while (!page.has("error")) {
      assertThat(advance().has("data")).as("a page has rows").isFalse();
    }
    return page.get("error").get("message").asText();
  }
}
