package dev.pmesh.http.webflux;

import jakarta.servlet.http.HttpServletResponse;
import org.reactivestreams.Publisher;
import org.springframework.core.io.buffer.DataBuffer;
import org.springframework.core.io.buffer.DataBufferUtils;
import org.springframework.core.io.buffer.DefaultDataBufferFactory;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpStatus;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.server.reactive.AbstractServerHttpResponse;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** WebFlux's response, written to the filter's, which checks it. */
final class ReactiveResponse extends AbstractServerHttpResponse {
  private final HttpServletResponse response;
  private final Serving serving;
  private volatile boolean begun;

  ReactiveResponse(HttpServletResponse response, Serving serving) {
    super(DefaultDataBufferFactory.sharedInstance);
    this.response = response;
    this.serving = serving;
  }

  @Override
  public HttpStatusCode getStatusCode() {
    HttpStatusCode set = super.getStatusCode();
    return set == null ? HttpStatus.OK : set;
  }

  @Override
  protected Mono<Void> writeWithInternal(Publisher<? extends DataBuffer> body) {
    return Flux.from(body).concatMap(this::write).then();
  }

  @Override
  protected Mono<Void> writeAndFlushWithInternal(
      Publisher<? extends Publisher<? extends DataBuffer>> body) {
    return Flux.from(body)
        .concatMap(event -> writeWithInternal(event).then(step(response::flushBuffer)))
        .then();
  }

  private Mono<Void> write(DataBuffer piece) {
    byte[] bytes = new byte[piece.readableByteCount()];
    piece.read(bytes);
    DataBufferUtils.release(piece);
    return step(() -> response.getOutputStream().write(bytes));
  }

  /** Sends what is held back, and the headers if there was no body. */
  Mono<Void> finish() {
    return step(() -> response.getOutputStream().close());
  }

  private Mono<Void> step(Serving.Step step) {
    return serving.onContainer(
        () -> {
          if (!begun) {
            begun = true;
            copyHead();
          }
          step.run();
        });
  }

  private void copyHead() {
    response.setStatus(getStatusCode().value());
    getHeaders()
        .forEach(
            (name, values) -> {
              if (!name.equalsIgnoreCase(HttpHeaders.TRANSFER_ENCODING)) {
                values.forEach(value -> response.addHeader(name, value));
              }
            });
    getCookies()
        .values()
        .forEach(
            same ->
                same.forEach(each -> response.addHeader(HttpHeaders.SET_COOKIE, each.toString())));
  }

  @Override
  protected void applyStatusCode() {
    serving.takeIn();
  }

  @Override
  protected void applyHeaders() {
    // They go with the first step.
  }

  @Override
  protected void applyCookies() {
    // So do these.
  }

  @Override
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Spring's signature
  public <T> T getNativeResponse() {
    return (T) response;
  }
}
