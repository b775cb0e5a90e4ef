package dev.pmesh.console;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Status;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;

/** Gets a link that signs a browser in as the holder of a certificate. */
public final class LoginLinks {
  /** How long a link may wait for its one use. */
  public static final Duration LIFE = Duration.ofMinutes(5);

  static final String PATH = "/api/v1/login";

  /** A frozen node must not hold up the next for long, but a busy one may be the only one. */
  private static final List<Duration> ROUNDS =
      List.of(Duration.ofSeconds(10), Duration.ofSeconds(45));

  private LoginLinks() {}

  /** Where a browser finds the console that listens at {@code host:port}. */
  public static String url(String address) {
    String host = HostAndPort.fromString(address).getHost();
    boolean local =
        InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress();
    return (local ? "http://" : "https://") + address + "/";
  }

  /**
   * Asks the first of these consoles that answers.
   *
   * @throws io.grpc.StatusRuntimeException if the role has no access, or no console answers
   */
  public static String request(Credentials credentials, List<String> addresses)
      throws InterruptedException {
    HttpClient client =
        HttpClient.newBuilder()
            .sslContext(credentials.sslContext(peer -> peer.role() == Role.CONTROL))
            .build();
    Status problem = Status.UNAVAILABLE.withDescription("no console is known");
    for (Duration timeout : ROUNDS) {
      for (String address : addresses) {
        try {
          // In the fragment, the ticket reaches no log and no Referer header.
          return url(address) + "#login=" + ticket(client, address, timeout);
        } catch (IOException e) {
          problem =
              Status.UNAVAILABLE.withDescription("no console answers at " + address + ": " + e);
        }
      }
    }
    throw problem.asRuntimeException();
  }

  private static String ticket(HttpClient client, String address, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + address + PATH))
            .timeout(timeout)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
    JsonNode body = Exchange.JSON.readTree(response.body());
    if (response.statusCode() != 200) {
      throw Status.PERMISSION_DENIED
          .withDescription(body.path("error").asText())
          .asRuntimeException();
    }
    return body.path("ticket").asText();
  }
}
