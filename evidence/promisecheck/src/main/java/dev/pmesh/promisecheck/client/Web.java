package dev.pmesh.promisecheck.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.testkit.WebServer;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.catalina.LifecycleException;
import org.jspecify.annotations.Nullable;

/** A service's HTTP traffic: posts, some of them redirected, and pages whose label rises midway. */
final class Web {
  private final Service service;
  private final HttpClient client;

  Web(Service service) {
    this.service = service;
    MeshHttpClient.Routes routes = MeshHttpClient.newBuilder(service.enforcer()).followRedirects();
    Rules.CONSUMERS.forEach(name -> routes.service(name, uri(name, "")));
    if (service.site().services().containsKey(Rules.MODEL)) {
      routes.service(Rules.MODEL, model());
    }
    client = routes.build();
  }

  private URI uri(String name, String path) {
    return URI.create("https://" + service.site().address(Site.web(name)) + path);
  }

  private URI model() {
    return URI.create("https://" + service.site().address(Rules.MODEL));
  }

  /** Serves until the process ends. */
  void serve(Path records) throws IOException, LifecycleException {
    WebServer unused =
        new WebServer(
            Files.createDirectories(records.resolveSibling("web")),
            service.site().socket(Site.web(service.name())),
            service.enforcer().credentials(),
            new MeshFilter(service.enforcer())::register,
            this::answer);
  }

  private void answer(HttpServletRequest request, HttpServletResponse response) throws IOException {
    switch (request.getRequestURI()) {
      case "/take" -> {
        long reading = Event.now();
        String body = new String(request.getInputStream().readAllBytes(), US_ASCII);
        service.delivered(Hop.POST, Payload.parse(body), reading);
      }
      case "/moved" ->
          response.sendRedirect(uri(request.getQueryString(), "/take").toString(), 307);
      default -> {
        int truth = 0;
        for (String label : Splitter.on(',').split(request.getQueryString())) {
          truth |= Integer.parseInt(label);
          service.read(truth);
          response.getOutputStream().print(Payload.of(truth).text() + "\n");
          response.flushBuffer();
        }
      }
    }
  }

  /** Posts straight to a service, or to the relay, which may have anything and redirects there. */
  void post(String destination, SplittableRandom random) {
    Payload data = Payload.of(Rules.draw(random));
    URI target =
        random.nextInt(4) == 0
            ? uri(Rules.RELAY, "/moved?" + destination)
            : uri(destination, "/take");
    try (Scope request = service.enter(data.truth())) {
      send(
          HttpRequest.newBuilder(target).POST(BodyPublishers.ofString(data.text())).build(),
          BodyHandlers.discarding());
      service.recorder().add(Kind.ACKED, Hop.POST, destination, data, data.sent(), "");
    } catch (IOException | RuntimeException e) {
      service.failed(Hop.POST, destination, data, e);
    }
  }

  /**
   * Posts to the model behind a sidecar, whose answer must have the label of all that it has got.
   */
  void score(SplittableRandom random) {
    Payload data = Payload.of(Rules.draw(random));
    try (Scope request = service.enter(data.truth())) {
      String answer =
          send(
              HttpRequest.newBuilder(model()).POST(BodyPublishers.ofString(data.text())).build(),
              BodyHandlers.ofString());
      service.delivered(Hop.SIDECAR, Payload.parse(answer), data.sent());
    } catch (IOException | RuntimeException e) {
      service.failed(Hop.SIDECAR, Rules.MODEL, data, e);
    }
  }

  /** Fetches three lines from the relay, under rising labels. */
  void page(SplittableRandom random) {
    int first = Rules.draw(random);
    int second = Rules.draw(random);
    int third = Rules.draw(random);
    Payload wanted = Payload.of(first | second | third);
    try (Scope request = service.enter(0)) {
      send(
          HttpRequest.newBuilder(uri(Rules.RELAY, "/page?" + first + "," + second + "," + third))
              .build(),
          head ->
              head.statusCode() == 200
                  ? BodyHandlers.ofByteArrayConsumer(new Lines()).apply(head)
                  : BodyHandlers.discarding().apply(head));
    } catch (IOException | RuntimeException e) {
      service.failed(Hop.PAGE, service.name(), wanted, e);
    }
  }

  @CanIgnoreReturnValue
  private <T extends @Nullable Object> T send(HttpRequest request, BodyHandler<T> body)
      throws IOException {
    // A request's own time-out does not cover the body. This one is longer than any pause.
    Future<HttpResponse<T>> response = client.sendAsync(request, body);
    try {
      int status = response.get(15, TimeUnit.SECONDS).statusCode();
      if (status != 200) {
        throw new IOException("Status " + status);
      }
      return response.get().body();
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      response.cancel(true);
      throw new IOException(e);
    }
  }

  /** Records each line as it is handed over. */
  private final class Lines implements Consumer<Optional<byte[]>> {
    private final StringBuilder text = new StringBuilder();
    private long returned;

    @Override
    public void accept(Optional<byte[]> piece) {
      piece.ifPresent(bytes -> text.append(new String(bytes, US_ASCII)));
      for (int end = text.indexOf("\n"); end >= 0; end = text.indexOf("\n")) {
        service.delivered(Hop.PAGE, Payload.parse(text.substring(0, end)), returned);
        text.delete(0, end + 1);
      }
      returned = Event.now();
    }
  }
}
