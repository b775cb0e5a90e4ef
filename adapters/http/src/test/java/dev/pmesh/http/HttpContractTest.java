package dev.pmesh.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.MeshHeaders.Direction;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.HopContract;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;

class HttpContractTest extends HopContract {
  @TempDir Path dir;

  private final AtomicReference<Step> beforeTheFilter = new AtomicReference<>();
  private volatile Step beforeRetry;
  Receivers receivers;

  @Override
  protected void start() throws Exception {
    receivers = new Receivers(dir, sender);
    for (String name : RECEIVERS) {
      Enforcer receiver = mesh.enforcer(name);
      receivers.service(
          name,
          receivers.web.start(
              receiver.credentials(),
              context -> {
                context.addFilter("delay", this::delay).addMappingForUrlPatterns(null, false, "/*");
                new MeshFilter(receiver).register(context);
              },
              (request, response) -> arrived(name, Web.body(request))));
    }
    receivers.service(SENDER, redirector());
  }

  private void delay(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    Step step = beforeTheFilter.getAndSet(null);
    if (step != null) {
      step.runUnchecked();
    }
    chain.doFilter(request, response);
  }

  /** Takes a first attempt, and tells the client to try again elsewhere. */
  private URI redirector() throws Exception {
    return receivers.web.guarded(
        sender,
        (request, response) -> {
          beforeRetry.runUnchecked();
          response.sendRedirect(receivers.uri(request.getPathInfo().substring(1)).toString(), 307);
        });
  }

  @Override
  protected void stop() {
    receivers.close();
  }

  @Override
  protected void transfer(String to, String payload) throws Exception {
    post(receivers.uri(to), payload);
  }

  void post(URI uri, String payload) throws Exception {
    assertThat(Web.post(receivers.client(), uri, payload).statusCode()).isEqualTo(200);
  }

  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    beforeTheFilter.set(meanwhile);
    transfer(to, payload);
  }

  @Override
  protected void transferWithRetry(String to, String payload, Step between) throws Exception {
    beforeRetry = between;
    post(receivers.uri(SENDER).resolve(to), payload);
  }

  @Override
  protected void transferWithFault(String to, String payload, Fault fault) throws Exception {
    MeshHeaders here = new MeshHeaders(SENDER, to, "POST", "/");
    String religious = here.seal(Direction.REQUEST, religion(), false);
    List<String> labels =
        switch (fault) {
          case MISSING -> List.of();
          case DAMAGED -> List.of(religious.substring(0, religious.length() - 2));
          case DOUBLED -> List.of(religious, here.seal(Direction.REQUEST, Label.PUBLIC, false));
          case COPIED ->
              List.of(
                  new MeshHeaders(MATCHMAKING, SENDER, "POST", "/")
                      .seal(Direction.REQUEST, Label.PUBLIC, false));
        };
    HttpRequest.Builder request =
        HttpRequest.newBuilder(receivers.uri(to)).POST(BodyPublishers.ofString(payload));
    labels.forEach(label -> request.header(MeshHeaders.LABEL, label));
    HttpResponse<String> response =
        Web.raw(sender.credentials()).send(request.build(), BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(403);
  }
}
