package dev.pmesh.trino.door;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pmesh.trino.query.Engine;
import dev.pmesh.trino.query.Query;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Trino's own port, as the door calls it. */
public final class Coordinator {
  private final URI address;
  private final Ticket ticket;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run).build();

  public Coordinator(URI address, Ticket ticket) {
    this.address = address;
    this.ticket = ticket;
  }

  HttpResponse<byte[]> call(
      String method, String path, String user, Map<String, List<String>> headers, byte[] body)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(address.resolve(path))
            .method(
                method,
                body.length == 0
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(body))
            .header(Ticket.SECRET, ticket.secret())
            .header(Ticket.USER, URLEncoder.encode(user, UTF_8))
            // Trino asks an authenticator only for a request that came by TLS.
            .header("X-Forwarded-Proto", "https");
    headers.forEach((name, values) -> values.forEach(value -> request.header(name, value)));
    try {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  HttpResponse<byte[]> call(String method, String path) throws IOException {
    return call(method, path, "pmesh", Map.of(), new byte[0]);
  }

  /** Gives the rows of one of the engine's own statements. */
  public List<JsonNode> run(Engine engine, Query query, String sql, String sessionProperties)
      throws IOException {
    JsonNode page =
        parse(
            call(
                "POST",
                "/v1/statement",
                "pmesh",
                sessionProperties.isEmpty()
                    ? Map.of()
                    : Map.of("X-Trino-Session", List.of(sessionProperties)),
                sql.getBytes(UTF_8)));
    String id = page.path("id").asText();
    engine.add(id, query);
    try {
      List<JsonNode> rows = new ArrayList<>();
      while (page.has("nextUri")) {
        page = parse(call("GET", URI.create(page.get("nextUri").asText()).getRawPath()));
        page.path("data").forEach(rows::add);
      }
      if (page.has("error")) {
        // Its text could quote a row.
        throw new IOException(
            "Trino's statement "
                + id
                + " failed with "
                + page.get("error").path("errorName").asText());
      }
      return rows;
    } finally {
      engine.remove(id);
      query.zone().end();
    }
  }

  private static JsonNode parse(HttpResponse<byte[]> reply) throws IOException {
    if (reply.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new IOException("Trino answered " + reply.statusCode());
    }
    return Reply.JSON.readTree(reply.body());
  }
}
