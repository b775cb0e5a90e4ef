package dev.pmesh.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.Test;

class EndedSessionTest {
  @Test
  void anAnswerBreaksOffOnceItsSessionHasEnded() throws Exception {
    AtomicLong nanos = new AtomicLong();
    Sessions sessions = new Sessions(nanos::get);
    Router router = new Router(sessions);
    router.add(
        "GET /export",
        Audience.AUDITORS,
        exchange -> {
          Writer out = exchange.stream("text/plain");
          out.append("early").flush();
          nanos.addAndGet(exchange.positive("limit"));
          out.append(" late").close();
        });
    Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    server.setHandler(router);
    server.start();
    try {
      String token =
          sessions.redeem(sessions.ticket(new Identity(Role.AUDITOR, "auditor"), Instant.MAX));
      assertThat(export(server.getURI(), token, 1)).isEqualTo("early late");
      assertThatThrownBy(() -> export(server.getURI(), token, Sessions.LIFE.toNanos()))
          .isInstanceOf(IOException.class);
    } finally {
      server.stop();
    }
  }

  private static String export(URI server, String token, long takes) throws Exception {
    var request =
        HttpRequest.newBuilder(server.resolve("/export?limit=" + takes))
            .header("Authorization", "Bearer " + token);
    return HttpClient.newHttpClient()
        .send(request.build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }
}
