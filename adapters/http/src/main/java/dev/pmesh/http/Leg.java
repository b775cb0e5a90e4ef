package dev.pmesh.http;

import static com.google.common.net.HttpHeaders.USER_AGENT;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.exits.Readers;
import dev.pmesh.http.MeshHeaders.Direction;
import dev.pmesh.http.internal.PullingHandler;
import dev.pmesh.policy.Label;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request to one destination, and its response. Nothing here blocks a thread of the client. */
final class Leg<T> {
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
  private static final String JDK_USER_AGENT =
      "Java-http-client/" + System.getProperty("java.version");

  private final HttpClient client;
  private final BlockingTransport blocking;
  private final Outlet outlet;
  private final Link peer;
  private final Zone zone;
  private final Readers readers;
  private final HttpRequest request;
  private final BodyHandler<T> handler;
  private final @Nullable Predicate<URI> follow;
  private final @Nullable Duration connectTimeout;
  private final MeshHeaders headers;
  private volatile @Nullable HandOver handOver;
  private volatile @Nullable CompletableFuture<FlowException> outcome;
  private volatile @Nullable URI redirect;
  private @Nullable CompletableFuture<?> running;
  private boolean cancelled;

  Leg(
      Route route,
      Zone zone,
      HttpRequest request,
      BodyHandler<T> handler,
      @Nullable Predicate<URI> follow,
      @Nullable Duration connectTimeout) {
    this.connectTimeout = connectTimeout;
    this.client = route.client();
    this.blocking = route.blocking();
    this.outlet = route.outlet();
    this.peer = route.peer();
    this.zone = zone;
    this.readers = new Readers(zone);
    this.request = request;
    this.handler = handler;
    this.follow = follow;
    this.headers =
        new MeshHeaders(
            peer.boundary().service(), peer.name(), request.method(), Route.path(request.uri()));
  }

  /** Fails once a denial has settled, and not on the audit's thread. */
  static <R> CompletableFuture<R> failure(Denial denial) {
    return failure(denial.settled());
  }

  private static <R> CompletableFuture<R> failure(CompletableFuture<FlowException> outcome) {
    return outcome.thenComposeAsync(CompletableFuture::failedFuture);
  }

  CompletableFuture<HttpResponse<T>> send(boolean mayBlock) {
    BodyPublisher body = request.bodyPublisher().orElse(null);
    CompletableFuture<HttpResponse<T>> response;
    if (peer.plain()) {
      response = toPlainPeer(body);
    } else if (body == null || body.contentLength() == 0) {
      response = toService(body, false, mayBlock);
    } else if (RequestBodies.goesWhole(request, body)) {
      CompletableFuture<BodyPublisher> whole = RequestBodies.collect(body, zone, request.timeout());
      boolean onThisThread = mayBlock && whole.isDone();
      response = whole.thenCompose(collected -> toService(collected, false, onThisThread));
    } else {
      response = toService(RequestBodies.framed(body, zone, this::checkPiece), true, mayBlock);
    }
    return response.exceptionallyCompose(this::explain).thenCompose(this::finish);
  }

  private CompletableFuture<HttpResponse<T>> toService(
      @Nullable BodyPublisher body, boolean framed, boolean mayBlock) {
    Label label = zone.label();
    Denial denial = peer.send(zone, label).denial();
    if (denial != null) {
      return failure(denial);
    }
    HttpRequest.Builder wire =
        copy(body).header(MeshHeaders.LABEL, headers.seal(Direction.REQUEST, label, framed));
    if (framed) {
      wire.header(MeshHeaders.FRAMES, MeshHeaders.FRAMES_VERSION);
    }
    if (!mayBlock) {
      return start(wire.build());
    }
    try (var limit = ClientSockets.connectingWithin(connectTimeout)) {
      return CompletableFuture.completedFuture(sendAndWait(wire.build(), body));
    } catch (IOException | InterruptedException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private HttpResponse<T> sendAndWait(HttpRequest wire, @Nullable BodyPublisher body)
      throws IOException, InterruptedException {
    long length = body == null ? 0 : body.contentLength();
    if (handler instanceof PullingHandler<T> puller
        && length >= 0
        && blocking.takes(wire.uri(), length)) {
      byte[] bytes =
          length == 0 ? new byte[0] : RequestBodies.bytesOf(Objects.requireNonNull(body), zone);
      return blocking.send(wire, bytes, this::receive, connectTimeout, puller::waitMillis);
    }
    return client.send(wire, this::receive);
  }

  /** On HTTP/1.1, cancelling closes the socket, and a response means that all has been written. */
  private CompletableFuture<HttpResponse<T>> toPlainPeer(@Nullable BodyPublisher body) {
    Denial proxy = peer.refuseIfProxy(false).denial();
    if (proxy != null) {
      return failure(proxy);
    }
    String userAgent = request.headers().firstValue(USER_AGENT).orElse(JDK_USER_AGENT);
    HttpRequest wire =
        copy(body == null ? null : RequestBodies.checked(body, zone, this::checkPiece))
            .header(MeshHeaders.CLIENT, "1")
            .setHeader(USER_AGENT, userAgent + " " + MeshHeaders.PRODUCT)
            .version(HttpClient.Version.HTTP_1_1)
            .build();
    Decision<HandOver> begun = peer.exit().beginResting(zone, zone.label(), aborted -> cancel());
    if (!(begun instanceof Decision.Allowed<HandOver> allowed)) {
      return failure(Objects.requireNonNull(begun.denial()));
    }
    allowed.value().leavesBy(outlet);
    handOver = allowed.value();
    return start(wire);
  }

  private HttpRequest.Builder copy(@Nullable BodyPublisher body) {
    HttpRequest.Builder copy =
        HttpRequest.newBuilder(request, (name, value) -> !MeshHeaders.isOurs(name));
    return body == null ? copy : copy.method(request.method(), body);
  }

  private CompletableFuture<HttpResponse<T>> start(HttpRequest wire) {
    CompletableFuture<HttpResponse<T>> response;
    synchronized (this) {
      try (var limit = ClientSockets.connectingWithin(connectTimeout)) {
        response =
            cancelled
                ? CompletableFuture.failedFuture(new CancellationException())
                : client.sendAsync(wire, this::receive);
      } catch (RuntimeException e) {
        response = CompletableFuture.failedFuture(e);
      }
      running = response;
    }
    return response;
  }

  /** The JDK closes the connection before it completes the future, which ends a hand-over. */
  void cancel() {
    CompletableFuture<?> response;
    synchronized (this) {
      cancelled = true;
      response = running;
    }
    if (response != null) {
      response.cancel(true);
    }
  }

  /** Gives the label for a piece of the request's body, or throws if that may not go. */
  private Label checkPiece() {
    Zone from = Link.sendingZone(zone);
    if (from == null) {
      throw stopped(peer.boundary().refuse(RefusedException.Reason.NO_ZONE));
    }
    Label label = from.label();
    HandOver exit = handOver;
    Denial denial =
        exit == null ? peer.send(from, label).denial() : exit.widen(from, label).denial();
    if (denial != null) {
      throw stopped(denial);
    }
    return label;
  }

  private CancellationException stopped(Denial denial) {
    outcome = denial.settled();
    return new CancellationException("stopped by the mesh");
  }

  private BodySubscriber<T> receive(ResponseInfo response) {
    endHandOver();
    HttpHeaders sent = response.headers();
    FlowException reported =
        peer.plain()
            ? null
            : Link.outcome(first(sent, MeshHeaders.BLOCKED), first(sent, MeshHeaders.REFUSED));
    if (reported != null) {
      outcome = CompletableFuture.completedFuture(reported);
      return BodySubscribers.replacing(null);
    }
    String frames = peer.plain() ? null : first(sent, MeshHeaders.FRAMES);
    Supplier<@Nullable Label> label =
        wasRejected(sent)
            ? () -> Label.PUBLIC
            : () -> headers.open(Direction.RESPONSE, sent.allValues(MeshHeaders.LABEL), frames);
    Denial proxy = peer.refuseIfProxy(first(sent, MeshHeaders.SERVER) != null).denial();
    Denial denial = proxy != null ? proxy : peer.receive(zone, request.method(), label).denial();
    if (denial != null) {
      outcome = denial.settled();
      return ResponseBody.dropped();
    }
    String location = first(sent, "Location");
    if (follow != null && location != null && REDIRECTS.contains(response.statusCode())) {
      URI next = request.uri().resolve(location);
      if (follow.test(next)) {
        redirect = next;
        return BodySubscribers.replacing(null);
      }
    }
    Supplier<ResponseBody<T>> body =
        () ->
            new ResponseBody<>(
                () -> handler.apply(response),
                peer,
                zone,
                readers,
                request.method(),
                label,
                frames != null);
    String declared = first(sent, "Content-Length");
    long length = declared == null ? -1 : Long.parseLong(declared);
    return length >= 0 && length <= Frame.MAX_PAYLOAD
        ? ResponseBody.whenWhole(body, zone)
        : body.get();
  }

  /** See {@link Rejections}. Such an answer follows from the request alone. */
  private static boolean wasRejected(HttpHeaders sent) {
    return first(sent, MeshHeaders.REJECTED) != null
        && first(sent, MeshHeaders.LABEL) == null
        && "0".equals(first(sent, "Content-Length"));
  }

  private CompletableFuture<HttpResponse<T>> finish(HttpResponse<T> response) {
    CompletableFuture<FlowException> stopped = outcome;
    return stopped == null
        ? CompletableFuture.completedFuture(new ZonedResponse<>(response, readers))
        : failure(stopped);
  }

  /** Replaces the client's error with the outcome that caused it, if one did. */
  private CompletableFuture<HttpResponse<T>> explain(Throwable failure) {
    endHandOver();
    HandOver exit = handOver;
    Denial aborted = exit == null ? null : exit.denial();
    CompletableFuture<FlowException> stopped = aborted != null ? aborted.settled() : outcome;
    return stopped != null
        ? failure(stopped)
        : CompletableFuture.failedFuture(
            Objects.requireNonNullElse(FlowException.behind(failure), failure));
  }

  private void endHandOver() {
    HandOver exit = handOver;
    if (exit != null) {
      exit.close();
    }
  }

  /** Where the response sends the client next, if it is to go there. */
  @Nullable URI redirect() {
    return redirect;
  }

  /** The JDK's own way builds a stream each time. */
  private static @Nullable String first(HttpHeaders headers, String name) {
    List<String> all = headers.allValues(name);
    return all.isEmpty() ? null : all.get(0);
  }
}
